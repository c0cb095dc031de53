// Tests that the module's token bucket limits its manifests on a PoP without a gate.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Environment} from './environment.js';

const PLAYLIST = /** @type {const} */ ({type: 'manifest', bitrateKbps: 0, durationMs: 0});
const PLAYLIST_BYTES = 200_000;
const SEGMENT_BYTES = 125_000;
const FLOOR_GRANT = [{kbps: 500, bucket_kbps: 500, until_ms: 60_000}];

/**
 * @param {import('node:test').TestContext} context
 * @param {object} members Those of the first directive.
 */
async function startAtFloor(context, members) {
  const page = new Environment(context);
  const request = await page.startRequest({type: 'init', bitrateKbps: 0, durationMs: 0});
  await page.answerPoll({'X-ADMITTED': true, 'X-GRANT': FLOOR_GRANT, ...members});
  request.complete(0);
  return page;
}

/**
 * Requests a playlist of 800 kbit/s and then a segment of 500 kbit/s, at most every 2 s for 60 s.
 * @param {import('node:test').TestContext} context
 * @param {object} members Those of each directive.
 * @param {Record<string, string>} [playlistHeaders]
 * @param {boolean} [hasEdge] Whether an edge answers after the first directive.
 */
async function playAtFloor(context, members, playlistHeaders, hasEdge = true) {
  const page = await startAtFloor(context, members);
  let byteCount = 0;
  let completedCount = 0;
  let request;
  while (page.now < 60_000) {
    const isPlaylist = completedCount % 2 === 0;
    if (page.now >= 1000 * completedCount) {
      request ??= await page.startRequest(isPlaylist ? PLAYLIST : {bitrateKbps: 500});
    }
    if (request?.transfers.length) {
      request.complete(isPlaylist ? PLAYLIST_BYTES : SEGMENT_BYTES, isPlaylist ? playlistHeaders : {});
      byteCount += isPlaylist ? PLAYLIST_BYTES : SEGMENT_BYTES;
      completedCount++;
      request = undefined;
    }
    await page.advance(100);
    await (hasEdge ? page.answerPoll({'X-GRANT': FLOOR_GRANT, ...members}) : page.polls[page.polls.length - 1].reply({}, 503));
  }
  return {byteCount, segmentCount: Math.floor(completedCount / 2), cmcd: page.polls[page.polls.length - 1].cmcd};
}

test('playlists and segments together stay within the bucket of a session whose overhead is not paid for', async (context) => {
  const {byteCount, segmentCount} = await playAtFloor(context, {'X-OVERHEAD': {kbps: 0, until_ms: 0}});
  assert.ok(byteCount <= (500 * (60_000 + 8000)) / 8 && segmentCount >= 11, `${byteCount} bytes with ${segmentCount} segments`);
});

test('a session reports the rate of its playlists, and plays in real time if that is paid for', async (context) => {
  const {segmentCount, cmcd} = await playAtFloor(context, {'X-OVERHEAD': {kbps: 1200, until_ms: 10_000}});
  assert.equal(segmentCount, 30);
  // The last 10 s have four or five playlists.
  assert.match(cmcd, /com\.kiwara-oh="(640|800)"/);
});

test('a session with undeclared reloads plays in real time while no edge answers', async (context) => {
  assert.equal((await playAtFloor(context, {'X-OVERHEAD': {kbps: 0, until_ms: 0}}, {}, false)).segmentCount, 30);
});

test('a compressed playlist is charged and reported at its Content-Length', async (context) => {
  const {segmentCount, cmcd} = await playAtFloor(context, {'X-OVERHEAD': {kbps: 0, until_ms: 0}}, {'content-length': '5000'});
  assert.equal(segmentCount, 30);
  assert.match(cmcd, /com\.kiwara-oh="(16|20)"/);
});

test('a session leaves its playlists to a gate', async (context) => {
  assert.equal((await playAtFloor(context, {})).segmentCount, 30);
});

test('the rate for playlists ends without a renewal', async (context) => {
  const page = await startAtFloor(context, {'X-OVERHEAD': {kbps: 2000, until_ms: 10_000}});
  let request = await page.startRequest(PLAYLIST);
  let bitCount = 0;
  while (page.now < 30_000) {
    if (request.transfers.length > 0) {
      request.complete(PLAYLIST_BYTES);
      bitCount += 8 * PLAYLIST_BYTES;
      request = await page.startRequest(PLAYLIST);
    }
    await page.advance(100);
    await page.answerPoll({'X-GRANT': FLOOR_GRANT, 'X-OVERHEAD': {kbps: 0, until_ms: 0}});
  }
  const limitBits = 500 * (30_000 + 8000) + 2000 * 10_000;
  assert.ok(bitCount <= limitBits && bitCount >= limitBits - 8 * PLAYLIST_BYTES, `${bitCount} bits, expected about ${limitBits}`);
});

test('a paused player reloads no playlist after the end of its floor reservation, until it is admitted again', async (context) => {
  const members = {'X-OVERHEAD': {kbps: 0, until_ms: 0}};
  const page = await startAtFloor(context, members);
  page.video.paused = true;
  while (page.now < 60_000) {
    (await page.startRequest(PLAYLIST)).complete(1000);
    await page.advance(2000);
  }
  const request = await page.startRequest(PLAYLIST);
  assert.equal(request.transfers.length, 0);
  await page.answerPoll({'X-ADMITTED': true, ...members});
  assert.equal(request.transfers.length, 1);
});

test('a compressed playlist of subtitles is charged and reported at its Content-Length', async (context) => {
  const page = await startAtFloor(context, {'X-OVERHEAD': {kbps: 0, until_ms: 0}});
  for (let index = 0; index < 10; index++) {
    (await page.startRequest({...PLAYLIST, type: 'other', isSubtitlePlaylist: true})).complete(PLAYLIST_BYTES, {'content-length': '5000'});
    const segment = await page.startRequest({bitrateKbps: 500});
    assert.equal(segment.transfers.length, 1);
    segment.complete(SEGMENT_BYTES);
    await page.advance(2000);
    await page.answerPoll({'X-GRANT': FLOOR_GRANT, 'X-OVERHEAD': {kbps: 0, until_ms: 0}});
  }
  assert.match(page.polls[page.polls.length - 1].cmcd, /com\.kiwara-oh="\d\d"/);
});
