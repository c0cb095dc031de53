// Prints whether the module still requests a segment after a move to a PoP that fails for 3 s, if no edge answers after that move.
// The move has no X-PREVIOUS, as if the previous PoP cost more.

import {stdout} from 'node:process';
import {mock} from 'node:test';
import {startSteeredSession} from './environment.js';

const page = await startSteeredSession(/** @type {any} */ ({mock, after() {}}));
const request = await page.startRequest({bitrateKbps: 500});
const hasTransfer = () => request.transfers.some(({isCancelled}) => !isCancelled);
await page.advance(1000);
await page.answerPoll({'PATHWAY-PRIORITY': ['bravo', 'alpha']});
mock.method(globalThis, 'fetch', () => Promise.reject(new TypeError('the edge is down')));
for (; page.now < 4000; await page.advance(500)) {
  if (hasTransfer()) {
    request.fail(0);
  }
}
await page.advance(5000);
stdout.write(hasTransfer() ? 'requesting' : 'stalled');
