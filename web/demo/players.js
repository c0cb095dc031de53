// Starts one of the three web players on the live stream. The page loads their scripts as globals.

/**
 * @typedef {object} Settings
 * @property {string} kind hls.js, dash.js, shaka-hls or shaka-dash.
 * @property {string} [region]
 * @property {boolean} [withoutModule] Use only the player's own options, as a service that adds no code would.
 * @property {(status: import('../player.js').Status) => void} [onChange]
 * @property {(description: string) => void} onFatalError
 *
 * @typedef {object} Playback The backend's response, which extends that of the session API.
 * @property {string} token
 * @property {string} cohort
 * @property {string} pathway
 * @property {number} ceiling_kbps
 * @property {string} hls_url
 * @property {string} dash_url
 * @property {string} edge_url
 *
 * @typedef {(video: HTMLVideoElement, playback: Playback, settings: Settings, steer?: typeof import('../player.js')) =>
 *   Promise<() => unknown>} Starter It returns a function that destroys the player.
 */

const LATENCY_SECONDS = 10;
const BUFFER_SECONDS = 8;
const RETRY_INTERVAL_MS = 1000;

/** @type {{Hls: typeof import('hls.js').default, dashjs: typeof import('dashjs'), shaka: any}} */
const libraries = /** @type {any} */ (window);

/**
 * @param {Playback} playback
 * @param {Settings} settings
 */
const buildOptions = (playback, settings) => ({ceilingKbps: playback.ceiling_kbps, onChange: settings.onChange});

/** @param {Playback} playback */
const buildCollectorUrl = (playback) => `${playback.edge_url}/v1/cmcd?token=${playback.token}`;

/** @type {Starter} */
async function startHlsJs(video, playback, settings, steer) {
  const {Hls} = libraries;
  /** @type {any} */
  const cmcd = {version: 2, eventTargets: [{url: buildCollectorUrl(playback), events: ['t', 'ps'], interval: 2}]};
  const hls = new Hls({liveSyncDuration: LATENCY_SECONDS, maxMaxBufferLength: BUFFER_SECONDS, ...(steer ? {} : {cmcd, errorPenaltyExpireMs: 10000})});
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
      delay: {liveDelay: LATENCY_SECONDS},
      buffer: {bufferTimeDefault: BUFFER_SECONDS, bufferTimeAtTopQuality: BUFFER_SECONDS},
      // The encoder shares this machine's clock, and the default is to ask a public time server.
      utcSynchronization: {enabled: false},
    },
  });
  if (steer) {
    steer.steerDashJs(player, video, buildOptions(playback, settings));
  } else {
    const enabledKeys = ['sid', 'sta', 'bl', 'br', 'mtp', 'ot', 'ec', 'rc', 'url'];
    /** @type {any} */
    const cmcd = {enabled: true, version: 2, eventTargets: [{enabled: true, url: buildCollectorUrl(playback), events: ['ps', 'rr', 'e'], enabledKeys}]};
    player.updateSettings({streaming: {cmcd, cmsd: {enabled: true, abr: {applyMb: true}}}});
  }
  player.on('error', (/** @type {any} */ event) => settings.onFatalError(event.error?.message));
  player.initialize(video, playback.dash_url, true);
  return () => player.destroy();
}

/** @type {Starter} */
async function startShaka(video, playback, settings, steer) {
  const {shaka} = libraries;
  const player = new shaka.Player();
  await player.attach(video);
  player.configure({
    manifest: {defaultPresentationDelay: LATENCY_SECONDS, dash: {ignoreSuggestedPresentationDelay: true}},
    streaming: {bufferingGoal: BUFFER_SECONDS},
  });
  if (steer) {
    steer.steerShaka(player, video, buildOptions(playback, settings));
  } else {
    // Shaka Player applies a CMSD ceiling only once per switchInterval, and the default of 8 s can outlast the earlier directive.
    player.configure({abr: {switchInterval: 2}, cmcd: {enabled: true, version: 1, includeKeys: ['bl', 'br', 'bs', 'mtp', 'ot', 'su']}});
  }
  /** @param {any} error */
  const handleError = (error) => error.severity === shaka.util.Error.Severity.CRITICAL && settings.onFatalError(`Shaka error ${error.code}`);
  player.addEventListener('error', (/** @type {any} */ event) => handleError(event.detail));
  player.load(settings.kind === 'shaka-dash' ? playback.dash_url : playback.hls_url).catch(handleError);
  return () => player.destroy();
}

/** @type {Record<string, Starter>} */
const starters = {'hls.js': startHlsJs, 'dash.js': startDashJs, 'shaka-hls': startShaka, 'shaka-dash': startShaka};

/**
 * Asks the backend for a session until one is admitted.
 * @param {string} region
 * @returns {Promise<Playback>}
 */
async function requestPlayback(region) {
  const session = [...crypto.getRandomValues(new Uint8Array(8))].map((byte) => byte.toString(16).padStart(2, '0')).join('');
  for (;;) {
    const response = await fetch('/playback', {method: 'POST', body: new URLSearchParams({region, session})});
    if (response.ok) {
      return response.json();
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
}

/**
 * Starts a session and plays it in video, which must be muted and have autoplay set.
 * @param {HTMLVideoElement} video
 * @param {Settings} settings
 */
export async function startPlayer(video, settings) {
  const playback = await requestPlayback(settings.region ?? '');
  const steer = settings.withoutModule ? undefined : await import(`${playback.edge_url}/v1/player.js`);
  return {playback, destroy: await starters[settings.kind](video, playback, settings, steer)};
}
