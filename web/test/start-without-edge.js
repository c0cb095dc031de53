// Prints whether the module requests its first segment from a PoP without a gate, if no edge answers.

import {stdout} from 'node:process';
import {mock} from 'node:test';
import {Environment} from './environment.js';

const page = new Environment(/** @type {any} */ ({mock, after() {}}));
mock.method(globalThis, 'fetch', () => Promise.reject(new TypeError('the edge is down')));
const request = await page.startRequest({bitrateKbps: 500});
await page.advance(10_000);
stdout.write(request.transfers.length > 0 ? 'requesting' : 'stalled');
