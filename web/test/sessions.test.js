// Tests that the module stays attached across loads, preloads and redirects.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {buildPlaylist, MANIFEST_URL, startSteeredSession} from './environment.js';

const MOVE = {'PATHWAY-PRIORITY': ['bravo', 'alpha']};
const SECOND_URL = MANIFEST_URL.replace('/T/', '/U/');
const SECOND_PLAYLIST = buildPlaylist('https://edge.example/v1/steer?token=U').replace('/T/', '/U/');

test('a session that the player loads again without its manifest keeps its admission and its token bucket', async (context) => {
  const page = await startSteeredSession(context);
  (await page.startRequest()).complete(1_500_000);
  page.router.deselectSession();
  await page.advance(3000);
  assert.equal(page.polls.length, 1, 'polls while unloaded');
  page.router.selectManifest(MANIFEST_URL);
  const request = await page.startRequest({bitrateKbps: 500});
  assert.equal(request.transfers.length, 0, 'transfers with an empty bucket');
  assert.doesNotMatch(page.polls[1].cmcd, /kiwara-rs/);
  await page.answerPoll(MOVE);
  await page.advance(2000);
  assert.match(request.transfers[0].url, /^https:\/\/bravo/);
});

test('a preloaded session has its own admission, and limits the player once it is loaded', async (context) => {
  const page = await startSteeredSession(context);
  assert.equal(page.router.current.findResource(SECOND_URL), undefined);
  page.router.readManifest(SECOND_PLAYLIST, SECOND_URL, SECOND_URL, SECOND_URL);
  const preload = await page.startRequest({url: 'https://alpha.example/s/U/live/1.m4s', bitrateKbps: 0});
  assert.deepEqual([preload.transfers.length, page.polls[1].url.searchParams.get('token')], [0, 'U']);
  await page.answerPoll({...MOVE, 'X-ADMITTED': true, 'X-GRANT': [{kbps: 1000, bucket_kbps: 1000, until_ms: 10_000}]});
  assert.equal(preload.transfers[0].url, 'https://bravo.example/s/U/live/1.m4s');
  assert.match((await page.startRequest({bitrateKbps: 500})).transfers[0].url, /^https:\/\/alpha/);
  assert.equal(page.limitKbps, 2000);
  page.router.selectManifest(SECOND_URL);
  assert.equal(page.limitKbps, 1000);
});

for (const directory of ['https://cache.example/s/T/live/', 'https://cache.example/signed/7/']) {
  test(`the segments of a playlist that was redirected to ${directory} are charged and moved`, async (context) => {
    const page = await startSteeredSession(context);
    const playlistUrl = 'https://alpha.example/s/T/live/media_0.m3u8';
    page.router.readManifest('#EXTM3U', playlistUrl, playlistUrl, `${directory}media_0.m3u8`);
    const request = await page.startRequest({url: `${directory}1.m4s`, bitrateKbps: 500});
    await page.advance(1000);
    await page.answerPoll(MOVE);
    assert.deepEqual(request.transfers.map(({url}) => url), [`${directory}1.m4s`, 'https://bravo.example/s/T/live/1.m4s']);
    request.complete(1_000_000);
    assert.equal((await page.startRequest({url: `${directory}2.m4s`, bitrateKbps: 500})).transfers.length, 0);
  });
}

for (const {type, bitrateKbps} of /** @type {const} */ ([{type: 'video', bitrateKbps: 500}, {type: 'audio', bitrateKbps: 0}, {type: 'init', bitrateKbps: 0}])) {
  test(`${type} requests that the player aborts before their first byte take no more than the bucket`, async (context) => {
    const segmentBytes = 125_000;
    const page = await startSteeredSession(context);
    (await page.startRequest({type, bitrateKbps})).complete(segmentBytes);
    let sentCount = 0;
    while (page.now < 8000) {
      const request = await page.startRequest({type, bitrateKbps});
      await page.advance(100);
      request.cancel();
      sentCount += request.transfers.length;
    }
    const expectedCount = (500 * 8000 + 2000 * 8000) / 8 / segmentBytes;
    assert.ok(sentCount <= expectedCount && sentCount >= expectedCount - 2, `${sentCount} requests, expected about ${expectedCount}`);
  });
}

test('a part of a low-latency HLS segment ends the slow playback', async (context) => {
  const page = await startSteeredSession(context);
  await page.startRequest({isPart: true, bitrateKbps: 500});
  page.bufferSeconds = 1;
  await page.advance(200);
  assert.equal(page.video.playbackRate, 1);
});

test('a request is not late for the time in which the page could not run', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest();
  page.now += 1500;
  await page.advance(100);
  assert.deepEqual([request.outcome, page.polls.length], ['', 1]);
});

test('a manifest that is republished with another steering URL keeps its session', async (context) => {
  const page = await startSteeredSession(context);
  page.router.readManifest(buildPlaylist('https://renamed.example/v1/steer?token=T'), MANIFEST_URL, MANIFEST_URL, MANIFEST_URL);
  page.router.selectManifest(MANIFEST_URL);
  assert.equal((await page.startRequest({bitrateKbps: 500})).transfers.length, 1);
  await page.advance(1000);
  await page.polls[1].reply({}, 503);
  await page.advance(2000);
  assert.deepEqual(page.polls.slice(1, 3).map(({url}) => [url.host, url.searchParams.get('state')]), [['edge.example', '1'], ['renamed.example', '1']]);
});

test('the wait for a hinted part is no measurement of the path, and is late only 1 s after that part is due', async (context) => {
  const page = await startSteeredSession(context);
  const startPart = () => page.startRequest({bitrateKbps: 500, durationMs: 1000, isPart: true, availableAt: page.now + 1000});
  for (let count = 0; count < 3; count++) {
    const part = await startPart();
    await page.advance(1200);
    part.complete(62_500);
    await page.answerPoll();
  }
  assert.deepEqual(page.polls.map(({cmcd}) => cmcd).filter((cmcd) => /mtp|kiwara-age/.test(cmcd)), []);
  await startPart();
  for (const end = page.now + 2200; page.now < end; await page.answerPoll()) {
    await page.advance(100);
  }
  assert.ok(page.polls.some(({cmcd}) => /kiwara-age="1\d\d\d"/.test(cmcd)), 'a part that does not arrive is reported');
});

test("a key outside the session's path is requested from the pathway, and after a failure from its own host", async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(2000);
  await page.answerPoll(MOVE);
  const key = await page.startRequest({type: 'other', url: 'https://alpha.example/keys/one'});
  for (const status of [404, 0, 404]) {
    assert.ok(key.fail(status));
    await page.advance(600);
  }
  assert.deepEqual(key.transfers.map(({url}) => new URL(url).host), ['bravo.example', 'alpha.example', 'bravo.example', 'alpha.example']);
  assert.equal(key.fail(404), false);
  assert.equal((await page.startRequest({type: 'other', url: 'https://alpha.example/s/T/live/one.key'})).fail(404), false);
});
