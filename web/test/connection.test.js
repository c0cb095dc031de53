// Tests the module's polls and its WebSocket protocol.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {decodeCmcd} from '@svta/cml-cmcd';
import {buildDirective, Environment, startSteeredSession} from './environment.js';

const MOVE = {'PATHWAY-PRIORITY': ['bravo']};

/** @param {import('node:test').TestContext} context */
async function openSocket(context) {
  const page = await startSteeredSession(context);
  const [socket] = page.sockets;
  await socket.open();
  return {page, socket};
}

test('a failed first steering request is repeated after 1 s', async (context) => {
  const page = new Environment(context);
  const request = await page.startRequest();
  await page.polls[0].reply({}, 503);
  await page.advance(1000);
  assert.equal(page.polls[1].url.searchParams.get('token'), 'T');
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.length, 1);
});

test('the reference library decodes a report', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest();
  await page.advance(400);
  request.complete(500_000);
  await page.advance(1600);
  assert.deepEqual({...decodeCmcd(page.polls[1].cmcd)}, {
    'v': 2, 'sta': 'p', 'bl': [8000], 'br': [2000], 'mtp': [10_000], 'com.kiwara-sb': '500000', 'com.kiwara-sd': '400',
  });
});

test('reports go over the socket, and a move is acknowledged at once', async (context) => {
  const {page, socket} = await openSocket(context);
  assert.equal(socket.url, 'wss://edge.example/v1/socket?state=1&token=T');
  await socket.push({'X-SEQUENCE': 1, ...MOVE});
  await page.advance(2000);
  assert.deepEqual(socket.reports.map((/** @type {string} */ report) => report.split(' v=2')[0]), ['1 0 100 alpha', '2 1 0 bravo', '3 1 2000 bravo']);
  assert.equal(page.polls.length, 1);
});

test('a directive that is late or has no higher sequence is discarded', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 2});
  await socket.push({'X-SEQUENCE': 2, ...MOVE});
  await page.advance(1100);
  await socket.push({'X-SEQUENCE': 3, ...MOVE});
  await page.advance(100);
  assert.match(socket.reports.at(-1), /^2 2 1200 alpha /);
});

test('a RELOAD-URI of another origin moves the socket', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'RELOAD-URI': 'https://peer.example/v1/steer?state=2'});
  assert.notEqual(socket.readyState, WebSocket.OPEN);
  assert.equal(page.sockets[1].url, 'wss://peer.example/v1/socket?state=2&token=T');
});

test('a closed socket is replaced by polls with the newest state, and is opened again', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'RELOAD-URI': 'https://edge.example/v1/steer?state=2'});
  socket.onclose({code: 1008});
  await page.advance(2000);
  assert.equal(page.polls[1].url.searchParams.get('state'), '2');
  await page.answerPoll();
  assert.equal(page.sockets.length, 2);
});

for (const isOpened of [true, false]) {
  test(`a lost socket is replaced at the next report, and followed by a poll at once unless that opens: ${isOpened}`, async (context) => {
    const {page, socket} = await openSocket(context);
    await socket.push({'X-SEQUENCE': 1, 'RELOAD-URI': 'https://edge.example/v1/steer?state=2'});
    socket.onclose({code: 1006});
    await page.advance(1500);
    assert.equal(page.sockets.length, 1);
    await page.advance(600);
    assert.equal(page.sockets[1].url, 'wss://edge.example/v1/socket?state=2&token=T');
    await (isOpened ? page.sockets[1].open() : page.sockets[1].onclose({code: 1006}));
    await page.advance(100);
    assert.deepEqual([page.sockets[1].reports.length, page.polls[1]?.url.searchParams.get('state')], isOpened ? [1, undefined] : [0, '2']);
  });
}

test('a socket without a renewal is replaced at the next known edge', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'RELOAD-URI': 'https://peer.example/v1/steer?state=2'});
  await page.sockets[1].open();
  await page.sockets[1].push({'X-SEQUENCE': 1, 'RELOAD-URI': 'https://peer.example/v1/steer?state=3'});
  await page.advance(8100);
  assert.equal(page.sockets[2].url, 'wss://edge.example/v1/socket?state=3&token=T');
});

test('a socket that its edge closes with 1001 is followed by a poll at once', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1});
  socket.onclose({code: 1001});
  await page.advance(100);
  assert.equal(page.polls.length, 2);
});

for (const isAnswered of [false, true]) {
  test(`a socket is replaced 1.5 s after a report of a failing path unless it is answered: ${isAnswered}`, async (context) => {
    const {page, socket} = await openSocket(context);
    await socket.push({'X-SEQUENCE': 1});
    (await page.startRequest()).fail(503);
    await page.advance(500);
    assert.match(socket.reports.at(-1), /ec=/);
    if (isAnswered) {
      await socket.push({'X-SEQUENCE': 2, 'X-REPORT': 2});
    }
    await page.advance(1200);
    assert.equal(page.sockets.length, isAnswered ? 1 : 2);
  });
}

test('a socket that always fails is tried ever less often', async (context) => {
  const page = await startSteeredSession(context);
  context.mock.method(Math, 'random', () => 0.5);
  while (page.now < 60_000) {
    page.sockets.at(-1).onclose?.({code: 1006});
    (await page.startRequest({bitrateKbps: 500})).complete(1000);
    await page.advance(2000);
    await page.answerPoll();
  }
  assert.equal(page.sockets.length, 6);
});

test('a socket that carries no first directive for 4 s is replaced by polls', async (context) => {
  const {page, socket} = await openSocket(context);
  await page.advance(3800);
  assert.equal(socket.readyState, WebSocket.OPEN);
  await page.advance(400);
  assert.equal(page.polls.length, 2);
});

test('a socket without a renewal is replaced in time to keep the ceiling', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1});
  await page.advance(7900);
  assert.equal(socket.readyState, WebSocket.OPEN);
  await page.advance(1500);
  await page.sockets[1].open();
  await page.sockets[1].push({'X-SEQUENCE': 1});
  await page.advance(2000);
  assert.deepEqual([page.polls.length, page.limitKbps], [1, 2000]);
});

test('a socket that renews no ceiling is closed after 12 s without a directive', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'X-GRANT': [{kbps: 500, bucket_kbps: 500, until_ms: 0}]});
  await page.advance(11_800);
  assert.equal(socket.readyState, WebSocket.OPEN);
  await page.advance(400);
  assert.notEqual(socket.readyState, WebSocket.OPEN);
});

for (const {fallbacks, edgeStatus, expectedHost} of [
  {fallbacks: ['alpha', 'bravo'], edgeStatus: 503, expectedHost: 'bravo.example'},
  {fallbacks: ['alpha'], edgeStatus: 503, expectedHost: 'alpha.example'},
  {fallbacks: ['alpha', 'bravo'], edgeStatus: 200, expectedHost: 'alpha.example'},
]) {
  test(`a hung request goes to ${expectedHost} with the fallbacks ${fallbacks} and edge status ${edgeStatus}`, async (context) => {
    const page = await startSteeredSession(context);
    const directive = buildDirective({'X-FALLBACKS': fallbacks});
    await page.advance(2000);
    await page.answerPoll(directive);
    const request = await page.startRequest({type: 'manifest', bitrateKbps: 0, durationMs: 0});
    await page.advance(1500);
    await page.polls[page.polls.length - 1].reply(directive, edgeStatus);
    await page.advance(700);
    assert.equal(new URL(request.transfers[request.transfers.length - 1].url).host, expectedHost);
    assert.equal(page.limitKbps, expectedHost === 'bravo.example' ? 500 : 2000);
  });
}

test('a slow request stays on its pathway while no edge answers', async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(2000);
  await page.answerPoll({'X-FALLBACKS': ['alpha', 'bravo']});
  const request = await page.startRequest({bitrateKbps: 500});
  for (let step = 0; step < 4; step++) {
    request.transfers[0].progress.loaded += 10_000;
    await page.advance(1000);
    await page.polls[page.polls.length - 1].reply({}, 503);
  }
  assert.equal(request.transfers.length, 1);
});

for (const {fallbacks, pauseMs, expectedCount} of [
  {fallbacks: ['alpha'], pauseMs: 20_000, expectedCount: 1},
  {fallbacks: [], pauseMs: 20_000, expectedCount: 0},
  {fallbacks: ['alpha'], pauseMs: 61_000, expectedCount: 0},
]) {
  test(`with no edge and ${fallbacks.length} fallbacks, ${expectedCount} requests follow a pause of ${pauseMs} ms`, async (context) => {
    const page = await startSteeredSession(context);
    await page.advance(2000);
    await page.answerPoll({'X-FALLBACKS': fallbacks});
    await page.advance(pauseMs);
    const request = await page.startRequest({bitrateKbps: 500});
    await page.advance(4200);
    assert.equal(request.transfers.length, expectedCount);
  });
}

test('a healthy sample that may be deferred goes with the next report, with its age', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'X-MAY-DEFER': true});
  await page.advance(6000);
  assert.deepEqual(socket.reports.slice(1).map((/** @type {string} */ report) => report.replace(/ v=2.*/g, '')), ['2 1 4000 alpha\n2000 alpha', '3 1 6000 alpha']);
});

test('a sample with a request that waits is not deferred', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'X-MAY-DEFER': true});
  await page.advance(1500);
  await page.startRequest();
  await page.advance(500);
  assert.match(socket.reports.at(-1), /^2 1 2000 alpha .*-age="[45]00"/);
});

test('trouble sends a deferred sample at once', async (context) => {
  const {page, socket} = await openSocket(context);
  await socket.push({'X-SEQUENCE': 1, 'X-MAY-DEFER': true});
  await page.advance(2100);
  await page.startRequest();
  await page.advance(1100);
  assert.match(socket.reports.at(-1), /^2 1 3[12]00 alpha .*-bytes="0"\n1[12]00 alpha /);
});
