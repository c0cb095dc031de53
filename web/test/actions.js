// What a page can do with its player during a session.

import {requestPlayback} from '../demo/players.js';

const PRELOAD_MS = 2000;

/**
 * @typedef {object} Page
 * @property {any} player
 * @property {HTMLVideoElement} video
 * @property {import('../demo/players.js').Settings} settings
 * @property {{token: string}} playerStatus
 */

/**
 * Adds the host to the query of each request to an origin, as a page that signs its URLs for each CDN does.
 * @param {any} player
 * @param {string} kind
 */
export function signRequests(player, kind) {
  const signUrl = (/** @type {string} */ text) => {
    const url = new URL(text);
    url.searchParams.append('signed_host', url.host);
    return url.href;
  };
  if (kind === 'hls.js') {
    player.config.xhrSetup = (/** @type {XMLHttpRequest} */ xhr, /** @type {string} */ url) => xhr.open('GET', signUrl(url));
  } else if (kind === 'dash.js') {
    player.addRequestInterceptor(async (/** @type {any} */ request) => Object.assign(request, {url: signUrl(request.url)}));
  } else {
    player.getNetworkingEngine().registerRequestFilter((/** @type {number} */ _type, /** @type {any} */ request) => {
      request.uris = request.uris.map(signUrl);
    });
  }
}

/**
 * Starts another session, and returns it with the URL of its manifest.
 * @param {Page} page
 */
async function createSession({settings, playerStatus}) {
  const playback = await requestPlayback(settings);
  playerStatus.token = playback.token;
  return {playback, url: settings.kind.includes('dash') ? playback.dash_url : playback.hls_url};
}

/** @type {Record<string, (page: Page) => Promise<void>>} */
export const actions = {
  async 'ad break'({player, video}) {
    const saved = await player.detachAndSavePreload(true, true);
    await player.attach(video);
    await player.load(saved);
  },
  async 'preload'(page) {
    const preloaded = await page.player.preload((await createSession(page)).url);
    await new Promise((resolve) => setTimeout(resolve, PRELOAD_MS));
    await page.player.load(preloaded);
  },
  async 'cleared filters'(page) {
    page.player.getNetworkingEngine().clearAllResponseFilters();
    await page.player.load((await createSession(page)).url);
  },
  async 'late adapter call'({player, video, settings}) {
    const steer = await import(`${(await requestPlayback(settings)).edge_url}/v1/player.js`);
    steer[{'hls.js': 'steerHlsJs', 'dash.js': 'steerDashJs'}[settings.kind] ?? 'steerShaka'](player, video);
  },
  async 'second adapter call'(page) {
    const {player, video, settings} = page;
    const {playback, url} = await createSession(page);
    const steer = await import(`${playback.edge_url}/v1/player.js`);
    const [adapter, method] = {'hls.js': ['steerHlsJs', 'loadSource'], 'dash.js': ['steerDashJs', 'attachSource']}[settings.kind] ?? ['steerShaka', 'load'];
    steer[adapter](player, video, {ceilingKbps: playback.ceiling_kbps});
    await player[method](url);
  },
};
