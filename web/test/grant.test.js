// Tests the module's ceiling, token bucket and admission.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Grant} from '../player/grant.js';
import {Environment, startSteeredSession} from './environment.js';

test('the steps of a grant count from the request, and the floor never ends', async (context) => {
  const page = new Environment(context);
  let request = await page.startRequest({bitrateKbps: 500});
  await page.advance(900);
  await page.answerPoll({'X-ADMITTED': true});
  const floorSteps = [13_000, 25_000, 37_000, 49_000, 61_000, 70_000].map((timeMs) => [timeMs, 500]);
  for (const [timeMs, expectedKbps] of [[9900, 2000], [10_000, 1000], [12_900, 1000], ...floorSteps]) {
    request.complete(1000);
    await page.advance(timeMs - page.now);
    assert.equal(page.limitKbps, expectedKbps, `limit at ${timeMs} ms`);
    request = await page.startRequest({bitrateKbps: 500});
  }
  assert.equal((await page.startRequest({bitrateKbps: 500})).transfers.length, 1);
});

test("the session API's ceiling expires if no edge answers", async (context) => {
  const page = new Environment(context);
  await page.startRequest();
  assert.equal(page.limitKbps, 2000);
  await page.advance(5000);
  assert.equal(page.limitKbps, 500);
});

for (const status of [200, 503]) {
  test(`renewals let a greedy player whose segments end with ${status} take no more than its bucket`, async (context) => {
    const segmentBytes = 500_000;
    const page = await startSteeredSession(context);
    let request = await page.startRequest();
    let byteCount = 0;
    while (page.now < 30_000) {
      if (request.outcome === 'abandoned') {
        request = await page.startRequest();
      }
      const transfer = request.transfers.at(-1);
      if (transfer?.progress.loaded === 0) {
        byteCount += segmentBytes;
        transfer.progress.loaded = segmentBytes;
        if (status === 200) {
          request.complete(segmentBytes);
          request = await page.startRequest();
        } else {
          request.fail(status);
        }
      }
      await page.advance(100);
      await page.answerPoll();
    }
    const limitBytes = (2000 * 30_000 + 500 * 8000) / 8;
    assert.ok(byteCount <= limitBytes && byteCount >= limitBytes - segmentBytes, `${byteCount} bytes, expected about ${limitBytes}`);
  });
}

test('a player with few tokens takes the highest rendition that it can afford', async (context) => {
  const page = await startSteeredSession(context);
  (await page.startRequest()).complete(200_000);
  const request = await page.startRequest();
  assert.deepEqual([page.limitKbps, request.outcome, request.transfers.length], [1000, 'abandoned', 0]);
});

test('a player with an empty buffer keeps the tokens that fill it', async (context) => {
  const page = await startSteeredSession(context);
  page.bufferSeconds = 0;
  await page.startRequest();
  assert.equal(page.limitKbps, 1000);
});

test('a cut abandons a download that has most of its bytes to come', async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(2000);
  const request = await page.startRequest();
  await page.answerPoll({'X-GRANT': [{kbps: 1000, bucket_kbps: 1000, until_ms: 10_000}]});
  assert.deepEqual([page.limitKbps, request.outcome], [1000, 'abandoned']);
});

test('an idle player stops reporting, and downloads nothing until it is admitted in time', async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(15_000);
  const pollCount = page.polls.length;
  await page.advance(15_000);
  assert.equal(page.polls.length, pollCount);
  const request = await page.startRequest({bitrateKbps: 500});
  assert.match(page.polls[pollCount].cmcd, /com.kiwara-rs="1"/);
  await page.answerPoll();
  await page.advance(3100);
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.length, 0, 'transfers after a refusal and a late admission');
  await page.advance(100);
  await page.answerPoll({'X-ADMITTED': true, 'PATHWAY-PRIORITY': ['bravo']});
  assert.match(request.transfers[0].url, /^https:\/\/bravo/);
});

test('a session with a token loads playlists at once, and media only after a timely admission', async (context) => {
  const page = new Environment(context);
  page.bufferSeconds = 0;
  (await page.startRequest({type: 'manifest', bitrateKbps: 0, durationMs: 0})).complete(100);
  await page.advance(3000);
  const request = await page.startRequest({bitrateKbps: 500});
  assert.deepEqual([request.transfers.length, page.polls.length], [0, 1]);
  assert.match(page.polls[0].cmcd, /com.kiwara-rs="1"/);
  await page.advance(200);
  await page.answerPoll({'X-ADMITTED': true, 'X-DEADLINE-MS': 100});
  assert.equal(request.transfers.length, 0, 'transfers after a late admission');
  await page.advance(100);
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.length, 1);
});

test('a player whose first playlist hangs is admitted, reports it and is moved', async (context) => {
  const page = new Environment(context);
  page.video.paused = true;
  const request = await page.startRequest({type: 'manifest', bitrateKbps: 0, durationMs: 0});
  await page.advance(2100);
  await page.answerPoll({'X-ADMITTED': true});
  await page.advance(1100);
  assert.match(page.polls[1].cmcd, /com.kiwara-age="1000",com.kiwara-bytes="0"$/);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo']});
  assert.match(request.transfers.at(-1)?.url ?? '', /^https:\/\/bravo/);
});

test('a stalled player that retries only its playlist goes on reporting', async (context) => {
  const page = await startSteeredSession(context);
  page.bufferSeconds = 0;
  const request = await page.startRequest({type: 'manifest', bitrateKbps: 0, durationMs: 0});
  while (page.now < 20_000) {
    request.fail(0);
    await page.advance(500);
    await page.answerPoll();
  }
  request.fail(0);
  await page.advance(500);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo']});
  assert.match(request.transfers.at(-1)?.url ?? '', /^https:\/\/bravo/);
});

test('a move lapses if the player is paused before it uses it', async (context) => {
  const page = await startSteeredSession(context);
  page.video.paused = true;
  await page.advance(2000);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo']});
  await page.advance(5000);
  page.video.paused = false;
  const request = await page.startRequest();
  assert.equal(request.transfers.length, 0);
  assert.match(page.polls[2].cmcd, /com.kiwara-rs="1"/);
});

test('a resuming player whose session has expired gets an error', async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(20_000);
  const request = await page.startRequest({bitrateKbps: 500});
  await page.polls.at(-1)?.reply({}, 403);
  await page.advance(100);
  assert.equal(request.outcome, 'refused');
});

test('an anonymous session downloads nothing until it is admitted', async (context) => {
  const page = new Environment(context, 'https://edge.example/v1/steer?region=east');
  const request = await page.startRequest({bitrateKbps: 500});
  await page.answerPoll();
  await page.advance(2000);
  assert.equal(request.transfers.length, 0);
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.length, 1);
});

test('the bucket keeps its rate if the page has removed the lower variants', () => {
  const grant = new Grant(0, 0);
  grant.recordLowestBitrate(2000);
  grant.renew(0, 0, [{kbps: 500, bucket_kbps: 500, until_ms: 60_000}], 8000);
  grant.charge(500 * 8000 / 8);
  grant.advance(1000);
  assert.deepEqual([500_000, 500_001].map((sizeBits) => grant.canAfford(sizeBits, 0)), [true, false]);
});

test('a second tab without a seat downloads nothing until it is admitted', async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(2100);
  await page.answerPoll({'X-ADMITTED': true, 'X-AWAITS-SEAT': true});
  const request = await page.startRequest({bitrateKbps: 500});
  await page.advance(100);
  assert.equal(request.transfers.length, 0);
  assert.match(page.polls.at(-1)?.cmcd ?? '', /com.kiwara-rs="1"/);
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.length, 1);
});
