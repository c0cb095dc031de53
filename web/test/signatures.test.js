// Tests that the module keeps the providers' signatures on each pathway, and takes renewed ones.

import assert from 'node:assert/strict';
import {test} from 'node:test';
import {buildPlaylist, Environment} from './environment.js';

const OLD = '.alpha~k~old.bravo~old.100';
const NEW = '.alpha~k~new.bravo~new.200';

/** @type {(host: string, signatures: string, file?: string) => string} */
const buildUrl = (host, signatures, file = '1.m4s') => `https://${host}.example/s/T${signatures}/live/${file}`;

/** @param {string} signatures */
const buildSignedPlaylist = (signatures) => buildPlaylist(`https://edge.example/v1/steer?token=T${signatures}`).replace('/T/', `/T${signatures}/`);

/** @param {import('node:test').TestContext} context */
async function startSignedSession(context) {
  const page = new Environment(context, '', buildSignedPlaylist(OLD), buildUrl('alpha', OLD, 'master.m3u8'));
  const request = await page.startRequest({url: buildUrl('alpha', OLD), bitrateKbps: 500});
  await page.answerPoll({'X-ADMITTED': true});
  return {page, request};
}

test('a moved request keeps its signatures until a directive renews them', async (context) => {
  const {page, request} = await startSignedSession(context);
  await page.advance(1000);
  await page.answerPoll({'PATHWAY-PRIORITY': ['bravo', 'alpha']});
  await page.advance(1000);
  assert.equal(page.polls[page.polls.length - 1].url.searchParams.get('token'), `T${OLD}`);
  await page.answerPoll({'X-SIGNATURES': NEW});
  assert.deepEqual(request.transfers.map(({url}) => url), [buildUrl('alpha', OLD), buildUrl('bravo', OLD), buildUrl('alpha', NEW)]);
  await page.advance(2000);
  assert.deepEqual(page.polls[page.polls.length - 1].url.searchParams.getAll('token'), [`T${NEW}`]);
});

test('the signatures of a late directive are taken, but not for the URLs of another session', async (context) => {
  const {page} = await startSignedSession(context);
  const [socket] = page.sockets;
  assert.equal(new URL(socket.url).searchParams.get('token'), `T${OLD}`);
  await socket.open();
  await socket.push({'X-SEQUENCE': 1, 'X-DEADLINE-MS': 0, 'X-SIGNATURES': NEW});
  const otherUrl = buildUrl('alpha', OLD).replace('/T', '/U');
  assert.deepEqual([buildUrl('alpha', OLD), otherUrl].map((url) => page.router.current.routeUrl(url)), [buildUrl('alpha', NEW), otherUrl]);
});

test('a manifest with renewed signatures belongs to the same session', async (context) => {
  const {page} = await startSignedSession(context);
  const session = page.router.current;
  const url = buildUrl('alpha', NEW, 'master.m3u8');
  page.router.readManifest(buildSignedPlaylist(NEW), url, url, url);
  page.router.selectManifest(url);
  assert.equal(page.router.current, session);
  assert.ok(session.findResource(buildUrl('bravo', OLD))?.hasToken);
});
