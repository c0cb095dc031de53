// Tests the module's admission after gaps, and that it plays on where a player without it would.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {buildPlaylist, Environment, MANIFEST_URL, startSteeredSession} from './environment.js';

/** @typedef {Awaited<ReturnType<Environment['startRequest']>>} Request */

const PLAYLIST = /** @type {const} */ ({type: 'manifest', bitrateKbps: 0, durationMs: 0});

/**
 * Fails each attempt of request with status for durationMs, and reports whether the module still retries it.
 * @param {Environment} page
 * @param {Request} request
 * @param {number} status
 * @param {number} durationMs
 * @param {() => Promise<unknown>} [runStep]
 */
async function failAttempts(page, request, status, durationMs, runStep) {
  for (const end = page.now + durationMs; page.now < end; await page.advance(500)) {
    if (!request.transfers.at(-1)?.isCancelled && !request.fail(status)) {
      return false;
    }
    await runStep?.();
  }
  return true;
}

/**
 * Asserts that request sends nothing more until an edge admits the player.
 * @param {Environment} page
 * @param {Request} request
 */
async function assertAdmissionPrecedes(page, request) {
  const pollCount = page.polls.length;
  while (page.polls.length === pollCount && page.now < 60_000) {
    await page.advance(100);
  }
  assert.ok(request.transfers.every(({isCancelled}) => isCancelled), 'a transfer is in flight');
  assert.match(page.polls[pollCount].cmcd, /kiwara-rs/);
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.at(-1)?.isCancelled, false);
}

test('a player that was offline for 15 s asks for admission', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await failAttempts(page, request, 0, 15_000);
  await assertAdmissionPrecedes(page, request);
});

test('a request that has had no answer for 15 s waits for admission', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await page.advance(15_000);
  await assertAdmissionPrecedes(page, request);
});

test('a player that got only playlists for 15 s asks for admission', async (context) => {
  const page = await startSteeredSession(context);
  page.bufferSeconds = 0;
  while (page.now < 15_000) {
    (await page.startRequest(PLAYLIST)).complete(100);
    await page.advance(1000);
  }
  await assertAdmissionPrecedes(page, await page.startRequest({bitrateKbps: 500}));
});

test('a player whose device has slept asks for admission, at the floor', async (context) => {
  const page = await startSteeredSession(context);
  page.sleptMs = 60_000;
  const request = await page.startRequest({bitrateKbps: 500});
  assert.equal(page.limitKbps, 500);
  await assertAdmissionPrecedes(page, request);
});

test('a move to a PoP that cannot be reached does not cover a late retry', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await page.advance(1000);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo']});
  await failAttempts(page, request, 0, 2000);
  await assertAdmissionPrecedes(page, request);
});

test('a move during an outage of the playlists does not cover a later segment', async (context) => {
  const page = await startSteeredSession(context);
  page.bufferSeconds = 0;
  await page.startRequest(PLAYLIST);
  await page.advance(1000);
  context.mock.method(globalThis, 'fetch', () => Promise.reject(new TypeError('offline')), {times: 1});
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo']});
  await page.advance(3000);
  assert.equal((await page.startRequest({bitrateKbps: 500})).transfers.length, 0);
  assert.match(page.polls.at(-1)?.cmcd ?? '', /kiwara-rs/);
});

test('a poll lists the pathways of the manifest, and an admission to another is none', async (context) => {
  const page = new Environment(context);
  const request = await page.startRequest();
  assert.equal(page.polls[0].url.searchParams.get('pops'), 'alpha,bravo');
  await page.answerPoll({'X-ADMITTED': true, 'PATHWAY-PRIORITY': ['cobalt', 'alpha']});
  assert.equal(request.transfers.length, 0);
});

test('a 403 is reported, and retried until a move', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  assert.ok(await failAttempts(page, request, 403, 3000));
  assert.match(page.polls[1].cmcd, /ec=/);
  assert.equal(await failAttempts(page, request, 403, 8000), false);
});

for (const {type, status, othersSucceed, expectedMs} of /** @type {const} */ ([
  {type: 'other', status: 502, othersSucceed: false, expectedMs: 5000},
  {type: 'other', status: 0, othersSucceed: true, expectedMs: 5000},
  {type: 'audio', status: 502, othersSucceed: true, expectedMs: 10_000},
  {type: 'audio', status: 502, othersSucceed: false, expectedMs: 59_500},
])) {
  test(`status ${status} of type ${type} goes to the player after ${expectedMs} ms (other requests succeed: ${othersSucceed})`, async (context) => {
    const page = await startSteeredSession(context);
    const request = await page.startRequest({type, bitrateKbps: 0});
    const isRetried = await failAttempts(page, request, status, 70_000, async () => othersSucceed && (await page.startRequest(PLAYLIST)).complete(100));
    assert.deepEqual([isRetried, page.now], [false, expectedMs]);
  });
}

test('a segment that has expired during an outage is abandoned, with no error', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await failAttempts(page, request, 502, 30_000);
  assert.deepEqual([await failAttempts(page, request, 404, 1500), request.outcome], [true, 'abandoned']);
  assert.ok(await failAttempts(page, await page.startRequest({bitrateKbps: 500}), 404, 1500), 'a repetition at once');
  await page.advance(5000);
  assert.equal(await failAttempts(page, await page.startRequest({bitrateKbps: 500}), 404, 1500), false);
});

test('in shadow mode a player leaves a failing PoP unasked', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await failAttempts(page, request, 502, 2000, () => page.answerPoll({'X-MODE': 'shadow'}));
  await page.advance(200);
  assert.match(request.transfers.at(-1)?.url ?? '', /^https:\/\/bravo/);
});

test('in shadow mode a player without an admission plays', async (context) => {
  const page = new Environment(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await page.answerPoll({'X-MODE': 'shadow', 'X-ADMITTED': false});
  assert.equal(request.transfers.length, 1);
});

test('an undirected player whose PoP fails asks for admission, and reports the errors', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await failAttempts(page, request, 502, 3000, () => page.answerPoll({'X-MODE': 'undirected'}));
  request.fail(502);
  await page.advance(500);
  assert.match(page.polls.at(-1)?.cmcd ?? '', /ec=.*kiwara-rs/);
  assert.ok(request.transfers.every(({url}) => url.startsWith('https://alpha')), 'a transfer precedes its admission');
  await page.answerPoll({'X-MODE': 'undirected', 'X-ADMITTED': true, 'PATHWAY-PRIORITY': ['bravo']});
  assert.deepEqual(request.transfers.filter(({isCancelled}) => !isCancelled).map(({url}) => new URL(url).host), ['bravo.example']);
  await page.advance(2000);
  assert.doesNotMatch(page.polls.at(-1)?.cmcd ?? '', /kiwara-rs/);
});

test('an undirected player that gets no admission retries its PoP, and plays on when that recovers', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  const refuseAdmission = () => page.answerPoll({'X-MODE': 'undirected', 'X-ADMITTED': false});
  await failAttempts(page, request, 503, 3500, refuseAdmission);
  assert.equal(request.transfers.length, 8);
  request.complete(1000);
  await refuseAdmission();
  await page.advance(2000);
  assert.doesNotMatch(page.polls.at(-1)?.cmcd ?? '', /kiwara-rs/);
  assert.equal((await page.startRequest({bitrateKbps: 500})).transfers.length, 1);
});

test('an undirected player that was offline for 15 s sends nothing before its admission', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  await failAttempts(page, request, 0, 15_000, () => page.answerPoll({'X-MODE': 'undirected', 'X-ADMITTED': false}));
  await assertAdmissionPrecedes(page, request);
});

for (const {popCount, expectedListCount} of [{popCount: 140, expectedListCount: 1}, {popCount: 500, expectedListCount: 0}]) {
  test(`the poll of a manifest with ${popCount} PoPs is within the edge's query limit`, async (context) => {
    const names = Array.from({length: popCount}, (_, index) => `alpha-ap-southeast-2-sydney${index}`);
    const page = new Environment(context);
    const variants = names.map((name) => `#EXT-X-STREAM-INF:BANDWIDTH=500000,PATHWAY-ID="${name}"\nhttps://${name}.example/s/T/live/media_0.m3u8\n`);
    page.router.readManifest(buildPlaylist('https://edge.example/v1/steer?token=T') + variants.join(''), MANIFEST_URL, MANIFEST_URL, MANIFEST_URL);
    await page.startRequest();
    await page.answerPoll({'RELOAD-URI': `https://edge.example/v1/steer?state=1&pops=${names}&signature=a%2Cb`});
    await page.advance(2000);
    const {search, searchParams} = page.polls[1].url;
    assert.ok(search.length <= 8192, `the query has ${search.length} bytes`);
    assert.equal(searchParams.getAll('pops').length, expectedListCount);
    assert.match(search, /^\?state=1&signature=a%2Cb&/);
  });
}

test("a player whose edge does not answer returns to the manifest's, with its state and its token", async (context) => {
  const page = await startSteeredSession(context);
  await page.advance(2000);
  await page.answerPoll({'RELOAD-URI': 'https://peer.example/v1/steer?state=2'});
  await page.advance(2000);
  await page.polls[2].reply({}, 503);
  await page.advance(2000);
  const describePoll = (/** @type {{url: URL}} */ {url}) => [url.host, url.searchParams.get('state'), url.searchParams.get('token')];
  assert.deepEqual(page.polls.slice(2).map(describePoll), [['peer.example', '2', 'T'], ['edge.example', '2', 'T']]);
});

for (const isEdgeReachable of [true, false]) {
  test(`in shadow mode a player whose floor has expired waits for admission, ${isEdgeReachable ? 'with' : 'without'} an edge`, async (context) => {
    const page = await startSteeredSession(context);
    await page.advance(2100);
    await page.answerPoll({'X-MODE': 'shadow'});
    await page.advance(90_000);
    const request = await page.startRequest({bitrateKbps: 500});
    if (isEdgeReachable) {
      await page.answerPoll({'X-MODE': 'shadow', 'X-ADMITTED': false, 'X-GRANT': [{kbps: 500, bucket_kbps: 500, until_ms: 0}]});
    }
    await page.advance(isEdgeReachable ? 100 : 10_000);
    assert.equal(request.transfers.length, 0);
  });
}

/**
 * Moves a player to bravo, which answers nothing for 3 s, and ends all edges. It returns the request that is under way.
 * @param {Environment} page
 * @param {object} members Those of the move.
 */
async function failMoveWithoutEdge(page, members) {
  const request = await page.startRequest({bitrateKbps: 500});
  await page.advance(1000);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo', 'alpha'], ...members});
  await failAttempts(page, request, 0, 3000, () => page.polls[page.polls.length - 1].reply({}, 503));
  return request;
}

test('after a failed move with no edge, a player plays on at its previous PoP, at the floor', async (context) => {
  const page = await startSteeredSession(context);
  const request = await failMoveWithoutEdge(page, {'X-PREVIOUS': 'alpha'});
  await page.advance(500);
  assert.deepEqual(request.transfers.filter(({isCancelled}) => !isCancelled).map(({url}) => new URL(url).host), ['alpha.example']);
  assert.equal(page.limitKbps, 500);
  request.complete(1000);
  await page.advance(9000);
  assert.equal((await page.startRequest({bitrateKbps: 500})).transfers.length, 1);
});

test('a player that needs only a playlist from its new PoP also returns to the previous one', async (context) => {
  const page = await startSteeredSession(context);
  page.isFirstByteServed = false;
  const request = await page.startRequest(PLAYLIST);
  await page.advance(1000);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo', 'alpha'], 'X-PREVIOUS': 'alpha'});
  await failAttempts(page, request, 0, 4000, () => page.polls[page.polls.length - 1].reply({}, 503));
  assert.deepEqual([...new Set(request.transfers.slice(1).map(({url}) => new URL(url).host))], ['bravo.example', 'alpha.example']);
});

test('a player that has returned to its previous PoP stops when that would count it as an arrival', async (context) => {
  const page = await startSteeredSession(context);
  const request = await failMoveWithoutEdge(page, {'X-PREVIOUS': 'alpha'});
  await failAttempts(page, request, 0, 10_000);
  const {length} = request.transfers;
  await failAttempts(page, request, 0, 5000);
  assert.equal(request.transfers.length, length);
});

test('without a gate, a player makes its first request only once an edge has admitted it', async (context) => {
  const page = new Environment(context);
  const request = await page.startRequest({bitrateKbps: 500});
  for (; page.now < 10_000; await page.advance(1000)) {
    await page.polls[page.polls.length - 1].reply({}, 503);
  }
  assert.equal(request.transfers.length, 0);
  await page.answerPoll({'X-ADMITTED': true});
  assert.equal(request.transfers.length, 1);
});

test('a player does not return to a previous PoP that the move has not named', async (context) => {
  const page = await startSteeredSession(context);
  const request = await failMoveWithoutEdge(page, {});
  assert.ok(request.transfers.slice(1).every(({url}) => url.startsWith('https://bravo')));
});

test('a 403 goes to the player like a 404 once other requests have succeeded after it', async (context) => {
  const page = await startSteeredSession(context);
  const completePlaylist = async () => (await page.startRequest(PLAYLIST)).complete(100);
  const isRetried = await failAttempts(page, await page.startRequest({bitrateKbps: 500}), 403, 10_000, completePlaylist);
  assert.deepEqual([isRetried, page.now], [false, 2000]);
  assert.equal(await failAttempts(page, await page.startRequest({bitrateKbps: 500}), 403, 1500), false, "the player's own retry");
});

test('a 403 for both video and audio is retried for 10 s although playlists are served', async (context) => {
  const page = await startSteeredSession(context);
  const completePlaylist = async () => (await page.startRequest(PLAYLIST)).complete(100);
  (await page.startRequest({type: 'audio'})).fail(403);
  const isRetried = await failAttempts(page, await page.startRequest({bitrateKbps: 500}), 403, 20_000, completePlaylist);
  assert.deepEqual([isRetried, page.now], [false, 10_000]);
  assert.equal(await failAttempts(page, await page.startRequest({bitrateKbps: 500}), 403, 1500), false, "the player's own retry");
});

for (const isOtherFileServed of [false, true]) {
  test(`a missing playlist reaches the player ${isOtherFileServed ? 'after 4 attempts if another file' : 'only after 10 s if no other file'} is served`, async (context) => {
    const page = await startSteeredSession(context);
    await page.advance(100);
    const playlist = await page.startRequest({type: 'manifest', bitrateKbps: 0, durationMs: 0});
    let attemptCount = 1;
    for (; playlist.fail(404); attemptCount++) {
      await page.advance(500);
      if (isOtherFileServed) {
        (await page.startRequest({type: 'audio', bitrateKbps: 0})).complete(1000);
      }
    }
    assert.equal(attemptCount, isOtherFileServed ? 4 : 21);
  });
}

for (const {missing, served, isReplaced} of [
  {missing: 'top', served: ['audio', 'media_0'], isReplaced: true},
  {missing: 'top', served: ['audio'], isReplaced: false},
  {missing: 'audio', served: ['media_0'], isReplaced: false},
]) {
  test(`the playlist ${missing} is ${isReplaced ? 'left to the player' : 'retried and reported'} if it is missing while ${served} is served`, async (context) => {
    const page = await startSteeredSession(context);
    const text = `${buildPlaylist('https://edge.example/v1/steer?token=T')}#EXT-X-STREAM-INF:BANDWIDTH=2000000,PATHWAY-ID="alpha"\ntop.m3u8\n`;
    page.router.readManifest(text, MANIFEST_URL, MANIFEST_URL, MANIFEST_URL);
    const startPlaylist = (/** @type {string} */ name) => page.startRequest({...PLAYLIST, url: `https://alpha.example/s/T/live/${name}.m3u8?_HLS_msn=${page.now}`});
    const serveOthers = async () => {
      for (const name of served) {
        (await startPlaylist(name)).complete(100);
      }
      await page.answerPoll();
    };
    const cancelled = await startPlaylist(missing);
    cancelled.fail(404);
    cancelled.cancel();
    await page.advance(500);
    await serveOthers();
    const pollCount = page.polls.length;
    const isRetried = await failAttempts(page, await startPlaylist(missing), 404, 8000, serveOthers);
    assert.deepEqual([isRetried, page.now], isReplaced ? [false, 1500] : [true, 8500]);
    assert.equal(page.polls.slice(pollCount).some(({cmcd}) => cmcd.includes('ec=')), !isReplaced);
  });
}

for (const missing of /** @type {const} */ ([{type: 'video', bitrateKbps: 1000}, {type: 'init', bitrateKbps: 0}])) {
  test(`${missing.type} that is missing again after another rendition was served is in no report, until it is served`, async (context) => {
    const page = await startSteeredSession(context);
    const isReported = [];
    for (const served of [...Array(3).fill({bitrateKbps: 500}), missing]) {
      (await page.startRequest(served)).complete(1000);
      const pollCount = page.polls.length;
      const segment = await page.startRequest(missing);
      segment.fail(404);
      segment.cancel();
      for (let step = 0; step < 4; step++) {
        await page.advance(500);
        await page.answerPoll();
      }
      isReported.push(page.polls.slice(pollCount).some(({cmcd}) => cmcd.includes('ec=')));
    }
    assert.deepEqual(isReported, [true, false, false, true]);
  });
}

for (const [description, comment, responseUrl, expectedCount] of /** @type {const} */ ([
  ['starts at the floor behind a self-run gate', '# steer-gate:self-run\n', MANIFEST_URL, 1],
  ['does not start on any other PoP', '', MANIFEST_URL, 0],
  ['does not start on a PoP that has redirected to a gate', '# steer-gate:self-run\n', MANIFEST_URL.replace('alpha', 'bravo'), 0],
])) {
  test(`while no edge answers, a session ${description}`, async (context) => {
    const playlist = buildPlaylist('https://edge.example/v1/steer?token=T').replace('\nmedia_0', '\nhttps://alpha.example/s/T/live/media_0');
    const page = new Environment(context, undefined, playlist + comment, responseUrl);
    const request = await page.startRequest({bitrateKbps: 500});
    assert.equal(request.transfers.length, 0, 'the session asks an edge first');
    await page.polls[0].reply({}, 502);
    await page.advance(500);
    assert.equal(request.transfers.length, expectedCount);
    assert.equal(page.limitKbps, expectedCount ? 500 : 2000);
  });
}

const encodeText = (/** @type {string} */ text) => new TextEncoder().encode(text);

for (const [description, properties, body] of /** @type {const} */ ([
  ['an empty initialization segment', {type: 'init', durationMs: 0}, new ArrayBuffer(0)],
  ['a web page in place of a segment', {}, encodeText('--\n<!DOCTYPE html><p>Maintenance').subarray(2)],
  ['a web page in place of a playlist', PLAYLIST, '<html><body>Maintenance</body></html>'],
])) {
  test(`${description} is reported, and requested again from the next PoP`, async (context) => {
    const page = await startSteeredSession(context);
    const request = await page.startRequest({bitrateKbps: 500, ...properties});
    assert.equal(request.receiveBody(body), false);
    await page.advance(100);
    assert.match(page.polls[page.polls.length - 1].cmcd, /ec=/);
    await page.answerPoll({'PATHWAY-PRIORITY': ['bravo', 'alpha']});
    assert.match(request.transfers[1].url, /bravo/);
    assert.equal(request.receiveBody(encodeText('\0\0\0\x18styp').buffer), true);
  });
}

test('the player gets a segment that stays a web page after 1 s, and empty subtitles or the end of a streamed segment at once', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  const outcomes = [];
  for (let count = 0; count < 3; count++) {
    outcomes.push(request.receiveBody(encodeText('<html>')));
    await page.advance(500);
  }
  assert.deepEqual(outcomes, [false, false, true]);
  assert.equal((await page.startRequest({type: 'other'})).receiveBody(''), true);
  const streamed = await page.startRequest({bitrateKbps: 500});
  streamed.transfers[0].hasDeliveredData = true;
  assert.equal(streamed.receiveBody(new ArrayBuffer(0)), true);
});

test('a segment that is a web page on a second PoP goes to the player at once, and is in no report', async (context) => {
  const page = await startSteeredSession(context);
  const request = await page.startRequest({bitrateKbps: 500});
  request.receiveBody(encodeText('<html>'));
  await page.advance(100);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo', 'alpha']});
  const pollCount = page.polls.length;
  assert.equal(request.receiveBody(encodeText('<html>')), true);
  assert.equal((await page.startRequest({bitrateKbps: 500})).receiveBody(encodeText('<html>')), true);
  await page.advance(2500);
  assert.deepEqual(page.polls.slice(pollCount).map(({cmcd}) => cmcd.includes('ec=')), [false]);
  (await page.startRequest({bitrateKbps: 500})).receiveBody(new ArrayBuffer(1));
  assert.equal((await page.startRequest({bitrateKbps: 500})).receiveBody(encodeText('<html>')), false);
});

test('a web page on two of three pathways is still the fault of those', async (context) => {
  const steeringUrl = 'https://edge.example/v1/steer?token=T';
  const variant = '#EXT-X-STREAM-INF:BANDWIDTH=500000,PATHWAY-ID="cobalt"\nhttps://cobalt.example/s/T/live/media_0.m3u8\n';
  const page = new Environment(context, steeringUrl, buildPlaylist(steeringUrl) + variant);
  const request = await page.startRequest({bitrateKbps: 500});
  await page.answerPoll({'X-ADMITTED': true});
  const outcomes = [];
  for (const pathway of ['bravo', 'cobalt']) {
    outcomes.push(request.receiveBody(encodeText('<html>')));
    await page.advance(100);
    await page.answerPoll({'PATHWAY-PRIORITY': [pathway]});
  }
  assert.deepEqual([...outcomes, request.receiveBody(encodeText('<html>'))], [false, false, true]);
});

test('an empty segment is a failure only with an empty one of the other track, or after two segment durations', async (context) => {
  const page = await startSteeredSession(context);
  const isDelivered = async (/** @type {'video' | 'audio'} */ type, /** @type {number} */ byteCount) =>
    (await page.startRequest({type, bitrateKbps: 0})).receiveBody(new ArrayBuffer(byteCount));
  assert.deepEqual([await isDelivered('video', 0), await isDelivered('video', 0), await isDelivered('audio', 1)], [true, true, true]);
  await page.advance(4000);
  assert.ok(page.polls.every(({cmcd}) => !cmcd.includes('ec=')));
  assert.equal(await isDelivered('video', 0), false);
  assert.deepEqual([await isDelivered('video', 1), await isDelivered('video', 0), await isDelivered('audio', 0)], [true, true, false]);
});
