// Makes a player without steer's module leave a pathway that has sent no byte for 2 s. A slow response is never failed.
// The first manifest and the keys have no other pathway, so they keep the player's own timeouts and retries.
// Copy this file into your page. It needs content steering, but no steer. Except for Shaka Player, it uses internal
// interfaces of the versions in package.json.

const MIN_TIMEOUT_MS = 2000;
const MAX_TIMEOUT_MS = 8000;
const DELAY_WINDOW_MS = 6000;
const CHECK_INTERVAL_MS = 100;
const BAN_MS = 30_000;
const RETRY_DELAY_MS = 1000;

/** One player's progress timeout, and the pathways that have failed it. */
class Failover {
  timeoutMs = MIN_TIMEOUT_MS;
  /** @type {{delayMs: number, recordedAt: number}[]} */
  #samples = [];
  /** @type {Map<string, number>} */
  #bannedUntilByPathway = new Map();

  /**
   * Sets timeoutMs to twice the longest delay of the last DELAY_WINDOW_MS. Playlists may come faster than segments, and audio faster than video.
   * @param {number} delayMs A request's time to its first byte, or to its timeout.
   */
  recordDelay(delayMs) {
    const now = performance.now();
    this.#samples = [...this.#samples.filter(({recordedAt}) => now - recordedAt < DELAY_WINDOW_MS), {delayMs, recordedAt: now}];
    this.timeoutMs = Math.min(Math.max(...this.#samples.map((sample) => 2 * sample.delayMs), MIN_TIMEOUT_MS), MAX_TIMEOUT_MS);
  }

  /** @param {string} pathway */
  isBanned(pathway) {
    return performance.now() < (this.#bannedUntilByPathway.get(pathway) ?? 0);
  }

  /**
   * Bans pathway, unless it is the only one of priority. If all of those are then banned, the viewer's own link is the likely cause, so the other bans end.
   * @param {string} pathway
   * @param {string[]} priority
   * @returns {boolean} Whether all were banned.
   */
  banPathway(pathway, priority) {
    const areAllBanned = priority.every((other) => other === pathway || this.isBanned(other));
    if (areAllBanned) {
      this.#bannedUntilByPathway.clear();
    }
    if (priority.length !== 1 || priority[0] !== pathway) {
      this.#bannedUntilByPathway.set(pathway, performance.now() + BAN_MS);
    }
    return areAllBanned;
  }

  /**
   * Calls onTimeout if xhr receives nothing for timeoutMs. It counts timer ticks, so the time of a blocked page does not count.
   * @param {XMLHttpRequest} xhr
   * @param {string} url
   * @param {() => void} onTimeout
   */
  watchRequest(xhr, url, onTimeout) {
    // A low-latency HLS server holds a playlist request until the part that it names exists.
    if (url.includes('_HLS_msn=')) {
      return;
    }
    const {timeoutMs} = this;
    const startedAt = performance.now();
    let idleMs = 0;
    const timer = setInterval(() => {
      idleMs += CHECK_INTERVAL_MS;
      if (xhr.readyState === xhr.UNSENT || xhr.readyState === xhr.DONE) {
        clearInterval(timer);
      } else if (idleMs >= timeoutMs) {
        clearInterval(timer);
        this.recordDelay(timeoutMs);
        onTimeout();
      }
    }, CHECK_INTERVAL_MS);
    xhr.addEventListener('progress', () => (idleMs = 0));
    xhr.addEventListener('readystatechange', () => {
      if (xhr.readyState === xhr.HEADERS_RECEIVED) {
        idleMs = 0;
        this.recordDelay(performance.now() - startedAt);
      }
    });
  }
}

/**
 * Fails xhr now, with a timeout event.
 * @param {XMLHttpRequest} xhr
 */
const expireRequest = (xhr) => void (xhr.timeout = 1);

/**
 * Returns options for one hls.js instance: new Hls({...buildHlsJsOptions(Hls), ...yourOptions}).
 * @param {any} Hls
 */
export function buildHlsJsOptions(Hls) {
  // Values of NetworkErrorAction and ErrorActionFlags.
  const CHANGE_PATHWAY = {action: 2, flags: 1};
  const RETRY = {action: 5, flags: 0};
  const retryConfig = {maxNumRetry: 1, retryDelayMs: 0, maxRetryDelayMs: 0};
  const failover = new Failover();

  class Loader extends Hls.DefaultConfig.loader {
    /** @param {any[]} values */
    openAndSendXhr(...values) {
      super.openAndSendXhr(...values);
      if (['level', 'audioTrack', 'subtitleTrack', 'media-fragment'].includes(this.context.type)) {
        failover.watchRequest(this.loader, this.context.url, () => this.loadtimeout());
      }
    }
  }

  // By itself, hls.js first retries, then tries each rendition, and stops once every pathway has failed in 5 minutes.
  class SteeringController extends Hls.DefaultConfig.contentSteeringController {
    /** @param {string} event @param {any} data */
    onError(event, data) {
      if (data.errorAction && /^(frag|level|audioTrack)LoadTimeOut$/.test(data.details)) {
        /** @type {string[]} */
        const priority = this.pathwayPriority ?? [];
        const penalized = this.penalizedPathways;
        const getHost = (/** @type {string} */ url) => new URL(url).host;
        const isOnPathway = getHost(data.frag?.url ?? data.context.url) === getHost(this.hls.levels[0].uri);
        const mayChange = isOnPathway && priority.some((pathway) => pathway !== this.pathwayId);
        if (mayChange && priority.every((pathway) => pathway === this.pathwayId || pathway in penalized)) {
          priority.forEach((pathway) => delete penalized[pathway]);
        }
        data.errorAction = {...(mayChange ? CHANGE_PATHWAY : RETRY), retryConfig, retryCount: 0};
      }
      super.onError(event, data);
    }
  }

  return {loader: Loader, contentSteeringController: SteeringController, errorPenaltyExpireMs: 10_000};
}

/**
 * Configures a dash.js MediaPlayer. Call it before initialize. The player then plays on after its download errors, 25 to 28.
 * @param {any} player
 */
export function configureDashJs(player) {
  const failover = new Failover();
  // If all pathways refuse their requests, the player tries them once in RETRY_DELAY_MS.
  let retryAt = -Infinity;
  /** @param {string} pathway */
  function banPathway(pathway) {
    if (failover.banPathway(pathway, player.getCurrentSteeringResponseData()?.pathwayPriority ?? [])) {
      retryAt = Math.min(Math.max(performance.now(), retryAt + RETRY_DELAY_MS), performance.now() + RETRY_DELAY_MS);
    }
  }
  const firstMpdRetryCount = player.getSettings().streaming.retryAttempts.MPD;
  let hasStream = false;
  /** @param {boolean} value */
  function setHasStream(value) {
    hasStream = value;
    player.updateSettings({streaming: {retryAttempts: {MPD: hasStream ? 0 : firstMpdRetryCount, MediaSegment: 0, InitializationSegment: 0}}});
  }
  setHasStream(false);
  player.on('streamActivated', () => setHasStream(true));
  player.on('streamTeardownComplete', () => setHasStream(false));
  player.addRequestInterceptor((/** @type {unknown} */ request) =>
    (performance.now() < retryAt ? new Promise((resolve) => setTimeout(resolve, retryAt - performance.now(), request)) : Promise.resolve(request)));

  // fragmentRequestProgressTimeout starts only at the first byte.
  player.extend('XHRLoader', /** @this {any} */ function () {
    const {load, getXhr} = this.parent;
    return {
      load: (/** @type {any} */ request, /** @type {any} */ response) => {
        load.call(this.parent, request, response);
        const xhr = getXhr();
        if (request.timeout > 0 && (hasStream || request.customData.request.type !== 'MPD')) {
          failover.watchRequest(xhr, request.url, () => expireRequest(xhr));
        }
      },
    };
  }, true);

  // By itself, dash.js never bans the pathway of an MPD, and stops once it has banned those of all segments.
  player.extend('BlackListController', function (/** @type {any} */ {addBlacklistEventName, updateEventName}) {
    const handleFailure = (/** @type {{entry: string}} */ {entry}) => {
      banPathway(entry);
      player.trigger(updateEventName, {entry});
    };
    return {
      contains: (/** @type {string} */ pathway) => failover.isBanned(pathway),
      initialize: () => player.on(addBlacklistEventName, handleFailure),
      reset: () => player.off(addBlacklistEventName, handleFailure),
    };
  }, true);

  // By itself, it requests no MPD after a failed one, and player.refreshManifest does nothing.
  /** @type {any} */
  let updater;
  player.extend('ManifestUpdater', /** @this {any} */ function () {
    updater = this.parent;
    return {};
  }, true);
  player.on('error', (/** @type {any} */ {error}) => {
    const request = error.data?.request;
    if (request?.type === 'MPD' && hasStream) {
      player.trigger('serviceLocationBlacklistAdd', {entry: request.serviceLocation});
      setTimeout(() => hasStream && updater.refreshManifest(), 0);
    }
  });
}

/**
 * Configures a shaka.Player. Call it before load.
 * @param {any} player
 */
export function configureShaka(player) {
  // Values of RequestType and AdvancedRequestType of shaka.net.NetworkingEngine.
  const SEGMENT = 1;
  const [MEDIA_PLAYLIST, MPD, MPD_PATCH] = [2, 4, 6];
  const watchedRequests = new WeakSet();
  const failover = new Failover();
  const engine = player.getNetworkingEngine();
  // The attempts outlast a gate that holds an arrival for lack of headroom. A 4xx status gets two, as by default.
  const retryParameters = {maxAttempts: 10, baseDelay: 100, backoffFactor: 1.5};
  let isRefused = false;
  player.configure({manifest: {retryParameters}, streaming: {retryParameters}});
  // By default, the player finds a newly listed segment up to 1 s late.
  player.addEventListener('loaded', () => player.getManifestType() === 'HLS' && player.configure('streaming.updateIntervalSeconds', 0.1));
  engine.addEventListener('retry', (/** @type {Event} */ event) => isRefused && event.preventDefault());
  engine.registerRequestFilter((/** @type {number} */ type, /** @type {any} */ request, /** @type {any} */ context = {}) => {
    const isMpdReload = [MPD, MPD_PATCH].includes(context.type) && !context.isPreload && player.getManifestType();
    if ((type === SEGMENT || context.type === MEDIA_PLAYLIST || isMpdReload) && !request.uris[0].includes('_HLS_msn=')) {
      watchedRequests.add(request);
      request.retryParameters = {...request.retryParameters, connectionTimeout: failover.timeoutMs, stallTimeout: failover.timeoutMs};
    }
  });
  player.addEventListener('downloadheadersreceived', (/** @type {any} */ {request}) =>
    watchedRequests.has(request) && failover.recordDelay(request.timeToFirstByte ?? 0));
  player.addEventListener('downloadfailed', (/** @type {any} */ {request, httpResponseCode, aborted}) => {
    isRefused = httpResponseCode >= 400 && httpResponseCode < 500 && request.attempt > 0;
    if (watchedRequests.has(request) && aborted) {
      failover.recordDelay(request.retryParameters.connectionTimeout);
    }
  });
}

/**
 * Configures a video.js player for HLS. Call it before src. A player with hooks of its own, as this adds, skips those of
 * videojs.Vhs.xhr, so add yours to the player.
 * @param {any} player
 */
export function configureVideoJs(player) {
  player.on('contentsteeringloadcomplete', () => clearExclusions(player));
  player.on('xhr-hooks-ready', () => {
    const failover = new Failover();
    const {vhs} = player.tech(true);
    vhs.xhr.onRequest((/** @type {any} */ options) => ({
      ...options,
      beforeSend(/** @type {XMLHttpRequest} */ xhr) {
        options.beforeSend?.(xhr);
        if (vhs.playlists?.main && ['hls-playlist', 'segment', 'segment-media-initialization'].includes(options.requestType)) {
          failover.watchRequest(xhr, options.uri, () => {
            leavePathway(player, failover);
            // With this flag, video.js repeats a segment's request, and excludes no rendition.
            expireRequest(Object.assign(xhr, {timedout: true}));
          });
        }
      },
    }));
    vhs.xhr.onResponse(() => restoreSubtitles(player));
  });
  player.on('loadedmetadata', () => player.tech(true).vhs.playlists.on('loadedplaylist', () => setTimeout(resumeAudio, 0, player)));
}

/**
 * Reloads the live audio playlist if video.js has stopped that, as it does when it returns to a pathway before another has answered.
 * @param {any} player
 */
function resumeAudio(player) {
  const loader = player.tech(true)?.vhs?.playlistController_.mediaTypes_.AUDIO.activePlaylistLoader;
  if (loader?.media() && !loader.media().endList && !loader.request && !loader.mediaUpdateTimeout) {
    loader.load();
  }
}

/**
 * Moves video.js to its next pathway, which aborts its requests. By itself, it first tries each rendition, and then waits for
 * the next steering manifest.
 * @param {any} player
 * @param {Failover} failover
 */
function leavePathway(player, failover) {
  const steering = player.tech(true).vhs.playlistController_.contentSteeringController_;
  /** @type {string[]} */
  const priority = steering.steeringManifest.priority ?? [];
  const previous = steering.getPathway();
  failover.banPathway(previous, priority);
  const next = priority.find((pathway) => pathway !== previous && !failover.isBanned(pathway));
  if (next) {
    steering.excludePathway(previous);
    setTimeout(() => steering.addAvailablePathway(previous), BAN_MS);
    steering.addAvailablePathway(next);
    steering.currentPathway = next;
    clearExclusions(player);
    steering.trigger('content-steering');
  }
}

/**
 * Ends the temporary exclusions of video.js. At a change of pathway it skips each variant that ever had one, so it would
 * go on playing that variant from the previous pathway, and lose its audio at the next change.
 * @param {any} player
 */
function clearExclusions(player) {
  for (const variant of player.tech(true).vhs.playlists.main.playlists) {
    if (variant.excludeUntil < Infinity) {
      delete variant.excludeUntil;
    }
  }
}

/**
 * Shows the subtitles again if video.js disables them in its handler of the present response, as it does after any failed
 * request for them. Call it from an onResponse hook, which runs just before that handler.
 * @param {any} player
 */
async function restoreSubtitles(player) {
  const findShowingTrack = () => Array.from(player.textTracks()).find((track) => track.mode === 'showing');
  const track = findShowingTrack();
  await Promise.resolve();
  if (track?.mode === 'disabled') {
    setTimeout(() => findShowingTrack() || (track.mode = 'showing'), RETRY_DELAY_MS);
  }
}
