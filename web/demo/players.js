// Starts one of the web players on the live stream, with the settings that docs/players.md advises.

import {buildHlsJsOptions, configureDashJs, configureShaka, configureVideoJs} from '../failover.js';

/**
 * @typedef {object} Settings
 * @property {string} kind hls.js, dash.js, shaka-hls, shaka-dash or video.js.
 * @property {string} [region]
 * @property {boolean} [withoutModule] Use failover.js in place of the module.
 * @property {(status: import('../player/types.js').Status) => void} [onChange]
 * @property {object} [configuration] Further options for hls.js, dash.js or Shaka Player.
 * @property {(player: any) => void} [onCreate] Called with hls.js, dash.js or Shaka Player before it loads.
 * @property {(description: string) => void} [onRefusal] Called after each failed request for a session.
 * @property {(description: string) => void} onFatalError
 *
 * @typedef {object} Playback The backend's response, which extends that of the session API.
 * @property {string} token
 * @property {string} cohort
 * @property {string} pathway
 * @property {number} ceiling_kbps
 * @property {string} hls_url
 * @property {string} dash_url
 * @property {string} edge_url Empty for a service without steer.
 * @property {boolean} low_latency
 *
 * @typedef {(video: HTMLVideoElement, playback: Playback, settings: Settings, steer?: typeof import('../player/index.js')) =>
 *   Promise<() => unknown>} Starter It returns a function that destroys the player.
 */

const LATENCY_SECONDS = 10;
const BUFFER_SECONDS = 8;
const INITIAL_BUFFER_SECONDS = 2;
const LOW_LATENCY_SECONDS = 3;
const RETRY_INTERVAL_MS = 1000;

/** @type {{Hls: typeof import('hls.js').default, dashjs: typeof import('dashjs'), shaka: any, videojs: any}} */
const libraries = /** @type {any} */ (window);

/**
 * @param {Playback} playback
 * @param {Settings} settings
 */
const buildOptions = (playback, settings) => ({ceilingKbps: playback.ceiling_kbps, onChange: settings.onChange});

/** @param {Playback} playback */
const buildCollectorUrl = (playback) => `${playback.edge_url}/v1/cmcd?token=${playback.token}`;

/** @type {Map<string, Promise<unknown>>} */
const scripts = new Map();

/**
 * Loads a player's script, once. It defines a global.
 * @param {string} path
 */
function loadScript(path) {
  if (!scripts.has(path)) {
    const script = Object.assign(document.createElement('script'), {src: `/node_modules/${path}`});
    scripts.set(path, new Promise((resolve, reject) => {
      script.onload = resolve;
      script.onerror = () => {
        scripts.delete(path);
        reject(new Error(`cannot load ${script.src}`));
      };
    }));
    document.head.append(script);
  }
  return scripts.get(path);
}

/** @type {Starter} */
async function startHlsJs(video, playback, settings, steer) {
  const {Hls} = libraries;
  /** @type {any} */
  const options = {...(steer ? {} : buildHlsJsOptions(Hls)), liveSyncDuration: LATENCY_SECONDS, maxMaxBufferLength: BUFFER_SECONDS};
  if (!steer && playback.edge_url) {
    options.cmcd = {version: 2, eventTargets: [{url: buildCollectorUrl(playback), events: ['t', 'ps'], interval: 2}]};
  }
  const hls = new Hls({...options, ...settings.configuration});
  settings.onCreate?.(hls);
  steer?.steerHlsJs(hls, video, buildOptions(playback, settings));
  hls.on(Hls.Events.ERROR, (_, error) => error.fatal && settings.onFatalError(error.details));
  hls.attachMedia(video);
  hls.loadSource(playback.hls_url);
  return () => hls.destroy();
}

/** @type {Starter} */
async function startDashJs(video, playback, settings, steer) {
  const player = libraries.dashjs.MediaPlayer().create();
  player.updateSettings({
    streaming: {
      delay: {liveDelay: playback.low_latency ? LOW_LATENCY_SECONDS : LATENCY_SECONDS},
      buffer: {bufferTimeDefault: BUFFER_SECONDS, bufferTimeAtTopQuality: BUFFER_SECONDS, bufferTimeAtTopQualityLongForm: BUFFER_SECONDS, fastSwitchEnabled: false},
      // The encoder shares this machine's clock, and the default is to ask a public time server.
      utcSynchronization: {enabled: false},
    },
  });
  if (!playback.low_latency) {
    // dash.js would otherwise start on what is left of its first segment, which can be a few milliseconds.
    player.updateSettings({streaming: {buffer: {initialBufferLevel: INITIAL_BUFFER_SECONDS}}});
  }
  player.updateSettings({streaming: {cmsd: {enabled: !steer, abr: {applyMb: true}}}});
  player.updateSettings(settings.configuration ?? {});
  settings.onCreate?.(player);
  if (steer) {
    steer.steerDashJs(player, video, buildOptions(playback, settings));
  } else {
    configureDashJs(player);
  }
  if (!steer && playback.edge_url) {
    const enabledKeys = ['sid', 'sta', 'bl', 'br', 'mtp', 'ot', 'ec', 'rc', 'url'];
    /** @type {any} */
    const cmcd = {enabled: true, version: 2, eventTargets: [{enabled: true, url: buildCollectorUrl(playback), events: ['ps', 'rr', 'e'], enabledKeys}]};
    player.updateSettings({streaming: {cmcd}});
  }
  const {errors} = libraries.dashjs.MediaPlayer;
  player.on('error', (/** @type {any} */ {error}) => {
    // It plays on after a failed report, steering request or segment, and with configureDashJs after a failed reload of the MPD.
    const isFromEdge = playback.edge_url && error.message?.startsWith(`${playback.edge_url}/v1/`);
    const isReload = !steer && error.code === errors.DOWNLOAD_ERROR_ID_MANIFEST_CODE && player.getActiveStream();
    if (!isFromEdge && !isReload && error.code !== errors.DOWNLOAD_ERROR_ID_CONTENT_CODE && error.code !== errors.DOWNLOAD_ERROR_ID_INITIALIZATION_CODE) {
      settings.onFatalError(error.message);
    }
  });
  player.initialize(video, playback.dash_url, true);
  return () => player.destroy();
}

/** @type {Starter} */
async function startShaka(video, playback, settings, steer) {
  const {shaka} = libraries;
  shaka.polyfill.installAll();
  const player = new shaka.Player();
  await player.attach(video);
  player.configure({
    abr: {switchInterval: 2},
    manifest: {
      defaultPresentationDelay: playback.low_latency ? LOW_LATENCY_SECONDS : LATENCY_SECONDS,
      dash: {ignoreSuggestedPresentationDelay: true},
    },
    streaming: {bufferingGoal: BUFFER_SECONDS, lowLatencyMode: playback.low_latency},
  });
  player.configure(settings.configuration ?? {});
  settings.onCreate?.(player);
  if (steer) {
    steer.steerShaka(player, video, buildOptions(playback, settings));
  } else {
    configureShaka(player);
    player.configure({cmcd: {enabled: true, version: 1, includeKeys: ['bl', 'br', 'bs', 'mtp', 'ot', 'su']}});
  }
  /** @param {any} error */
  const handleError = (error) => error.severity === shaka.util.Error.Severity.CRITICAL && settings.onFatalError(`Shaka error ${error.code}`);
  player.addEventListener('error', (/** @type {any} */ event) => handleError(event.detail));
  player.load(settings.kind === 'shaka-dash' ? playback.dash_url : playback.hls_url).catch(handleError);
  return () => player.destroy();
}

/** @type {Starter} */
async function startVideoJs(video, playback, settings) {
  const isNew = !libraries.videojs.getPlayer(video);
  const player = libraries.videojs(video, {autoplay: true, html5: {vhs: {overrideNative: true, useNetworkInformationApi: false, limitRenditionByPlayerDimensions: false}}});
  if (isNew) {
    configureVideoJs(player);
  }
  player.one('error', () => settings.onFatalError(player.error().message));
  player.src({src: playback.hls_url, type: 'application/x-mpegURL'});
  // dispose() would remove the element, and the next source replaces this one anyway.
  return () => player.error(null);
}

const shakaLibrary = {script: 'shaka-player/dist/shaka-player.compiled.js', start: startShaka};

/** @type {Record<string, {script: string, start: Starter}>} */
const kinds = {
  'hls.js': {script: 'hls.js/dist/hls.min.js', start: startHlsJs},
  'dash.js': {script: 'dashjs/dist/modern/umd/dash.all.min.js', start: startDashJs},
  'shaka-hls': shakaLibrary,
  'shaka-dash': shakaLibrary,
  'video.js': {script: 'video.js/dist/video.min.js', start: startVideoJs},
};

/**
 * Asks the backend for a session until one is admitted.
 * @param {Settings} settings
 * @returns {Promise<Playback>}
 */
export async function requestPlayback({region = '', withoutModule, onRefusal}) {
  const session = [...crypto.getRandomValues(new Uint8Array(8))].map((byte) => byte.toString(16).padStart(2, '0')).join('');
  const body = new URLSearchParams({region, session, player: withoutModule ? 'standard' : 'module'});
  for (;;) {
    try {
      const response = await fetch('/playback', {method: 'POST', body});
      if (response.ok) {
        return await response.json();
      }
      onRefusal?.(`status ${response.status}`);
    } catch (error) {
      onRefusal?.(String(error));
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
}

/**
 * Starts a session and plays it in video, which must be muted.
 * @param {HTMLVideoElement} video
 * @param {Settings} settings
 */
export async function startPlayer(video, settings) {
  const {script, start} = kinds[settings.kind];
  await loadScript(script);
  const playback = await requestPlayback(settings);
  const steer = settings.withoutModule ? undefined : await import(`${playback.edge_url}/v1/player.js`);
  // dash.js starts playback itself, once it has its initial buffer, and leaves this false.
  video.autoplay = settings.kind !== 'dash.js';
  return {playback, destroy: await start(video, playback, settings, steer)};
}
