// Tests how the module reports, retries, moves and abandons requests.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {parseSteeringSignals} from '../player/manifest.js';
import {Pathways} from '../player/pathways.js';
import {Environment, startSteeredSession} from './environment.js';

const MOVE = {'PATHWAY-PRIORITY': ['bravo', 'alpha']};

test('a hung request is reported after 1 s, and restarts on the directed pathway', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest();
  await page.advance(900);
  assert.equal(page.polls.length, 1);
  await page.advance(100);
  assert.match(page.polls[1].cmcd, /com.kiwara-age="1000",com.kiwara-bytes="0"/);
  await page.answerPoll(MOVE);
  assert.deepEqual(request.transfers.map(({url, isCancelled}) => [url, isCancelled]), [
    ['https://alpha.example/s/T/live/segment.m4s', true],
    ['https://bravo.example/s/T/live/segment.m4s', false],
  ]);
  assert.equal(request.outcome, '');
});

test('a wait for the first byte that two pathways have had is not reported, and a longer one is', async (context) => {
  const page = await startSteeredSession(context);
  const first = await page.startRequest({bitrateKbps: 500});
  await page.advance(1000);
  await page.answerPoll(MOVE);
  await page.advance(1300);
  first.complete(125_000);
  await page.answerPoll(MOVE);
  const pollCount = page.polls.length;
  for (let index = 0; index < 5; index++) {
    await page.advance(700);
    await page.answerPoll(MOVE);
    const request = await page.startRequest({bitrateKbps: 1000});
    await page.advance(1300);
    request.complete(250_000);
    await page.answerPoll(MOVE);
    assert.equal(request.outcome, '');
  }
  // An edge takes a request without bytes for a failing one from an age of 400 ms.
  const ages = page.polls.slice(pollCount).map(({cmcd}) => Number(/age="(\d+)"/.exec(cmcd)?.[1] ?? 0));
  assert.ok(ages.length >= 5 && Math.max(...ages) < 400, `the reported ages are ${ages}`);
  // The first segment was requested before a second pathway had shown the wait.
  const downloadTimes = page.polls.slice(pollCount).flatMap(({cmcd}) => /-sd="(\d+)"/.exec(cmcd)?.[1] ?? []).map(Number).slice(1);
  assert.ok(downloadTimes.length >= 4 && Math.max(...downloadTimes) < 400, `the reported download times are ${downloadTimes}`);
  const hung = await page.startRequest({bitrateKbps: 1000});
  await page.advance(2200);
  assert.equal(hung.outcome, 'abandoned');
});

for (const isPaused of [false, true]) {
  test(`a move between two segments arrives at once, unless paused (${isPaused})`, async (context) => {
    const page = await startSteeredSession(context);
    (await page.startRequest()).complete(1000);
    page.video.paused = isPaused;
    await page.advance(2000);
    await page.answerPoll(MOVE);
    assert.deepEqual(page.rangeUrls, isPaused ? [] : ['https://bravo.example/s/T/live/segment.m4s']);
  });
}

test('a move abandons a request whose data the player has begun to use', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest();
  request.transfers[0].hasDeliveredData = true;
  await page.advance(1000);
  await page.answerPoll(MOVE);
  assert.equal(request.outcome, 'abandoned');
});

test('a failed request is reported at once, and retried on its pathway until a move', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  for (let count = 1; count <= 20; count++) {
    assert.equal(request.transfers.length, count);
    assert.equal(request.fail(503), true);
    await page.advance(500);
  }
  assert.match(page.polls[1].cmcd, /ec=\("request"\)/);
  assert.equal(page.polls[1].url.searchParams.get('elapsed'), '0');
  assert.ok(request.transfers.every(({url}) => url.startsWith('https://alpha.example/')));
});

test('the third 404 goes to the player', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest();
  for (const isRetried of [true, true, false]) {
    assert.equal(request.fail(404), isRetried);
    await page.advance(500);
  }
});

test('errors of other hosts and of subtitles go to the player, and are in no report', async (context) => {
  const page = await startSteeredSession(context);
  assert.equal((await page.startRequest({url: 'https://ads.example/1.m4s'})).fail(500), false);
  assert.equal((await page.startRequest({type: 'other'})).fail(404), false);
  await page.advance(2000);
  assert.doesNotMatch(page.polls[1].cmcd, /ec=/);
});

test('without steer, errors go to the player and a hung download is still abandoned', async (context) => {
  const page = new Environment(context, 'https://other.example/steering.json');
  assert.equal((await page.startRequest()).fail(503), false);
  const request = await page.startRequest();
  await page.advance(1200);
  assert.deepEqual([request.outcome, page.limitKbps, page.polls.length], ['abandoned', 500, 0]);
});

for (const {rateKbps, bufferSeconds, expectedKbps} of [
  {rateKbps: 1200, bufferSeconds: 8, expectedKbps: 2000},
  {rateKbps: 800, bufferSeconds: 8, expectedKbps: 500},
  {rateKbps: 1200, bufferSeconds: 3, expectedKbps: 500},
]) {
  test(`a download at ${rateKbps} kbit/s with ${bufferSeconds} s of buffer goes on at ${expectedKbps} kbit/s`, async (context) => {
    const page = await startSteeredSession(context);
    const request = await page.startRequest();
    page.bufferSeconds = bufferSeconds;
    for (let step = 0; step < 6; step++) {
      request.transfers[0].progress.loaded += (rateKbps * 100) / 8;
      await page.advance(100);
    }
    assert.equal(page.limitKbps, expectedKbps);
    assert.equal(request.outcome, expectedKbps < 2000 ? 'abandoned' : '');
    page.bufferSeconds = 8;
    (await page.startRequest({bitrateKbps: 500})).complete(1000);
    await page.advance(50);
    assert.equal(page.limitKbps, 2000, 'limit after the next segment');
  });
}

test('after an abandonment the limit follows the measured rate, once the player has the segment', async (context) => {
  const page = await startSteeredSession(context);
  await page.startRequest();
  await page.advance(1200);
  const replacement = await page.startRequest({bitrateKbps: 500});
  await page.advance(800);
  replacement.complete(125_000);
  assert.equal(page.limitKbps, 500);
  await page.advance(50);
  assert.equal(page.limitKbps, 1250);
});

test('a player that ignores its limit is not abandoned twice', async (context) => {
  const page = await startSteeredSession(context);
  assert.equal((await page.startRequest({bitrateKbps: 4000, durationMs: 1000})).outcome, 'abandoned');
  assert.equal((await page.startRequest({bitrateKbps: 4000, durationMs: 1000})).transfers.length, 1);
});

test('a low-latency segment is in no report until it trails the encoder by 1 s', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({isEncoderPaced: true, bitrateKbps: 500, durationMs: 6000});
  for (let step = 0; step < 10; step++) {
    request.transfers[0].progress.loaded += 5000;
    page.bufferSeconds += 0.2;
    await page.advance(200);
  }
  assert.equal(page.polls.length, 2);
  assert.doesNotMatch(page.polls[1].cmcd, /age|mtp/);
  await page.answerPoll();
  await page.advance(1100);
  assert.match(page.polls[2].cmcd, /com.kiwara-bytes="50000"/);
});

test('a blocking playlist request is not late', async (context) => {
  const page = await startSteeredSession(context);
  await page.startRequest({type: 'manifest', url: 'https://alpha.example/media.m3u8?_HLS_msn=7', bitrateKbps: 0, durationMs: 0});
  await page.advance(1900);
  assert.equal(page.polls.length, 1);
});

test('playback slows on a low buffer, unless the viewer has set a rate', async (context) => {
  const page = await startSteeredSession(context);
  for (const [bufferSeconds, expectedRate] of [[4.1, 1], [3.9, 0.9], [4.4, 0.9], [4.5, 1]]) {
    page.bufferSeconds = bufferSeconds;
    await page.advance(100);
    assert.equal(page.video.playbackRate, expectedRate, `rate with ${bufferSeconds} s`);
  }
  page.video.playbackRate = 2;
  page.bufferSeconds = 1;
  await page.advance(100);
  assert.equal(page.video.playbackRate, 2);
});

test('pathways may differ in their directories, the order of their variants and their line ends', () => {
  const signals = parseSteeringSignals([
    '\uFEFF#EXTM3U', '#EXT-X-DEFINE:QUERYPARAM="token"', '#EXT-X-CONTENT-STEERING:SERVER-URI="/prefix/v1/steer?token={$token}"',
    '#EXT-X-STREAM-INF:AVERAGE-BANDWIDTH=1,BANDWIDTH=9,PATHWAY-ID="a"', 'high/index.m3u8',
    '#EXT-X-STREAM-INF:BANDWIDTH=5,PATHWAY-ID="a"', 'low/index.m3u8',
    '#EXT-X-STREAM-INF:BANDWIDTH=5,PATHWAY-ID="b"', 'https://b.example/tenant/s/U/live/low/index.m3u8',
  ].join('\r\n'), 'https://a.example/s/T/live/master.m3u8?token=T');
  assert.equal(signals?.steeringUrl, 'https://a.example/prefix/v1/steer?token=T');
  const pathways = new Pathways(signals.alternatives);
  assert.equal(pathways.findResource('https://a.example/s/T/live/audio/1.m4s?x=1')?.getUrl('b'), 'https://b.example/tenant/s/U/live/audio/1.m4s?x=1');
  assert.equal(pathways.findResource('https://a.example/advert.m4s'), undefined);
});
