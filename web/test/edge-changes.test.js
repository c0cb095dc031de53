// Tests the module's connection against edges that raise no ceiling, and know nothing of each other's cuts.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {EdgeConnection} from '../player/connection.js';
import {buildDirective, Environment} from './environment.js';

const SEED_COUNT = 40;
const STEP_COUNT = 1200;

/** @param {number} seed */
const createRandom = (seed) => () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32;

/** @param {number} kbps */
const buildMembers = (kbps) => ({'RELOAD-URI': `https://edge.example/v1/steer?state=${kbps}`, 'X-CEILING-KBPS': kbps});

/** @param {URL} url */
const readCeiling = (url) => Number(url.searchParams.get('state'));

for (let seed = 1; seed <= SEED_COUNT; seed++) {
  test(`no ceiling rises while each poll and each socket reaches another edge, seed ${seed}`, async (context) => {
    const random = createRandom(seed);
    context.mock.method(Math, 'random', random);
    const page = new Environment(context);
    page.router.reset();
    /** @type {number[]} */
    const ceilingsKbps = [];
    const connection = new EdgeConnection('https://edge.example/v1/steer?state=1000000', {
      takeReport: () => ({pathway: 'alpha', cmcd: 'v=2'}),
      isArrival: () => false,
      acceptDirective: (directive) => ceilingsKbps.push(directive['X-CEILING-KBPS'] ?? 0),
      handleRefusal: () => assert.fail('no edge refuses the session'),
    });
    const drawCut = () => Math.floor(random() * 100);
    let answeredPollCount = 0;
    let sequence = 0;
    for (let step = 0; step < STEP_COUNT; step++) {
      if (random() < 0.1) {
        connection.requestUrgentReport();
      }
      connection.sendDueReport(page.now);
      if (answeredPollCount < page.polls.length && random() < 0.05) {
        const poll = page.polls[answeredPollCount++];
        await poll.reply(buildDirective(buildMembers(readCeiling(poll.url) - drawCut())));
      }
      // An edge that has lost its player goes on sending, so this includes the sockets that the module has left.
      for (const socket of page.sockets.slice(-2)) {
        if (socket.readyState === 0 && random() < 0.05) {
          socket.readyState = WebSocket.OPEN;
          socket.onopen?.();
        } else if (random() < 0.01) {
          socket.close();
          socket.onclose?.({code: 1006});
        } else if (socket.reports.length > 0 && socket.onmessage && random() < 0.1) {
          socket.ceilingKbps ??= Math.min(readCeiling(new URL(socket.url)), Number(/kiwara-cl="(\d+)"/.exec(socket.reports[0])?.[1]));
          socket.ceilingKbps -= drawCut();
          await socket.push({'X-SEQUENCE': ++sequence, 'X-REPORT': socket.reports.length, ...buildMembers(socket.ceilingKbps)});
        }
      }
      await page.advance(50);
    }
    connection.suspend();
    assert.ok(answeredPollCount > 0 && sequence > 0, `${answeredPollCount} polls and ${sequence} pushes were answered, expected both`);
    assert.deepEqual(ceilingsKbps, [...ceilingsKbps].sort((first, second) => second - first));
  });
}
