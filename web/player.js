// Connects hls.js, dash.js or Shaka Player to a steer edge.
//
// The player's own content steering changes paths. This module applies the bitrate ceiling, lowers it on schedule when
// no edge answers, and adds to each steering request, as CMCD, the telemetry that the players leave out.

/**
 * @typedef {object} Options
 * @property {number} [ceilingKbps] The ceiling from the session API. It applies until the first steering response.
 * @property {(status: Status) => void} [onChange] Called after each steering response and each step of the ceiling.
 *
 * @typedef {object} Status
 * @property {string} pathway The first pathway of the last steering response.
 * @property {number} ceilingKbps The ceiling in force.
 *
 * @typedef {object} SegmentRequest A request for a video segment.
 * @property {string} url
 * @property {number} bitrateKbps
 * @property {() => number} getLoadedBytes
 */

const STEP_INTERVAL_MS = 1000;
// A completed download describes the path for this long.
const MAX_THROUGHPUT_AGE_MS = 4000;
// The edges count as unreachable once two steering requests in a row have had no response.
const OUTAGE_TTL_COUNT = 2.5;
const LEVEL_PENALTY_MS = 10000;
const STEERING_PATH = '/v1/steer?';

/** The state that the three players share: measurements and the ceiling. */
class SteeringClient {
  /** @type {(SegmentRequest & {startedAt: number}) | undefined} */
  #request;
  /** @type {{kbps: number, completedAt: number} | undefined} */
  #throughput;
  #origin = '';
  #bitrateKbps = 0;
  #errorCount = 0;
  /**
   * Bytes of failed segments: since the last steering request, the part of those on the current path, counted by the
   * last steering request, and not charged by any edge.
   */
  #waste = {unreportedBytes: 0, pathBytes: 0, countedBytes: 0, owedBytes: 0};
  #scheduledKbps = Infinity;
  #lowestKbps = Infinity;
  #hasPlayed = false;
  #polledAt = 0;
  #stepTimer = 0;
  #outageTimer = 0;
  #abortController = new AbortController();
  #status = {pathway: '', ceilingKbps: Infinity};
  #video;
  #options;
  #applyCeiling;

  /**
   * @param {HTMLMediaElement} video
   * @param {Options} options
   * @param {(kbps: number) => void} applyCeiling
   */
  constructor(video, options, applyCeiling) {
    this.#video = video;
    this.#options = options;
    this.#applyCeiling = applyCeiling;
    video.addEventListener('playing', () => (this.#hasPlayed = true), {signal: this.#abortController.signal});
    if (options.ceilingKbps) {
      this.#setCeiling(options.ceilingKbps);
    }
  }

  get ceilingKbps() {
    return this.#status.ceilingKbps;
  }

  /** @param {SegmentRequest} request */
  startRequest(request) {
    this.#observePath(request.url);
    this.#request = {...request, startedAt: performance.now()};
    this.#bitrateKbps = request.bitrateKbps;
  }

  /** Ends the request in flight, whether it completed or the player abandoned it. */
  endRequest(bytes = this.#request?.getLoadedBytes() ?? 0) {
    if (this.#request && bytes > 0) {
      const completedAt = performance.now();
      this.#throughput = {kbps: (8 * bytes) / Math.max(completedAt - this.#request.startedAt, 1), completedAt};
      this.#creditWaste(bytes * (this.#scheduledKbps / this.#request.bitrateKbps - 1));
    }
    this.#request = undefined;
  }

  /**
   * Counts a failed request for a segment or a playlist.
   * @param {string} url
   */
  recordError(url) {
    if (!url.includes(STEERING_PATH) && (!this.#origin || getOrigin(url) === this.#origin)) {
      this.#errorCount++;
    }
    if (url === this.#request?.url) {
      const bytes = this.#request.bitrateKbps > this.#lowestKbps ? this.#request.getLoadedBytes() : 0;
      this.#waste.unreportedBytes += bytes;
      this.#waste.pathBytes += bytes;
      this.#request = undefined;
    }
  }

  /**
   * Returns url, with this session's CMCD if it is a steering request.
   * @param {string} url
   */
  addReport(url) {
    if (!url.includes(STEERING_PATH)) {
      return url;
    }
    this.#polledAt = performance.now();
    const members = this.#buildMembers(this.#polledAt);
    const {unreportedBytes, pathBytes, owedBytes} = this.#waste;
    this.#waste = {unreportedBytes: 0, pathBytes: 0, countedBytes: pathBytes, owedBytes: owedBytes + unreportedBytes};
    if (unreportedBytes > 0) {
      this.#setCeiling(this.#scheduledKbps);
    }
    this.#errorCount = 0;
    // After a failed request, Shaka Player bans each pathway whose host name occurs anywhere in the URL.
    return `${url}&CMCD=${encodeURIComponent(members.join(',')).replaceAll('.', '%2E')}`;
  }

  /**
   * Applies the ceiling of a steering manifest. Its hold counts from the request, so a late response expires no later.
   * @param {Record<string, any>} manifest
   */
  acceptManifest(manifest) {
    const ceilingKbps = manifest?.['X-CEILING-KBPS'];
    if (ceilingKbps) {
      this.#status.pathway = manifest['PATHWAY-PRIORITY'][0];
      /** @type {number[]} */
      const stepsKbps = manifest['X-CEILING-STEPS-KBPS'];
      this.#lowestKbps = stepsKbps[0];
      this.#creditWaste(manifest['X-ERRORS-CHARGED'] ? this.#waste.countedBytes : 0);
      this.#waste.countedBytes = 0;
      this.#followSchedule(stepsKbps.filter((kbps) => kbps <= ceilingKbps), this.#polledAt + manifest['X-CEILING-HOLD-MS']);
      // With no edge, a CDN's gate falls back to the lowest rung before the schedule does, from an older directive.
      clearTimeout(this.#outageTimer);
      this.#outageTimer = window.setTimeout(() => this.#followSchedule(stepsKbps.slice(0, 1), 0), OUTAGE_TTL_COUNT * 1000 * manifest.TTL);
    }
  }

  stop() {
    clearTimeout(this.#outageTimer);
    clearTimeout(this.#stepTimer);
    this.#abortController.abort();
  }

  /**
   * @param {number[]} stepsKbps The remaining ceilings, in ascending order.
   * @param {number} stepAt The time at which the highest one expires.
   */
  #followSchedule(stepsKbps, stepAt) {
    clearTimeout(this.#stepTimer);
    this.#setCeiling(stepsKbps[stepsKbps.length - 1]);
    if (stepsKbps.length > 1) {
      const stepDown = () => this.#followSchedule(stepsKbps.slice(0, -1), stepAt + STEP_INTERVAL_MS);
      this.#stepTimer = window.setTimeout(stepDown, stepAt - performance.now());
    }
  }

  /** @param {number} bytes Charged by an edge, or saved by a segment below the ceiling. */
  #creditWaste(bytes) {
    if (this.#waste.owedBytes > 0 && bytes > 0) {
      this.#waste.owedBytes = Math.max(this.#waste.owedBytes - bytes, 0);
      this.#setCeiling(this.#scheduledKbps);
    }
  }

  /**
   * Applies scheduledKbps, or the lowest rung while the bytes of failed segments are neither charged nor repaid.
   * @param {number} scheduledKbps
   */
  #setCeiling(scheduledKbps) {
    this.#scheduledKbps = scheduledKbps;
    const kbps = this.#waste.owedBytes > 0 ? this.#lowestKbps : scheduledKbps;
    if (kbps !== this.#status.ceilingKbps) {
      this.#status.ceilingKbps = kbps;
      this.#applyCeiling(kbps);
    }
    this.#options.onChange?.({...this.#status});
  }

  /**
   * Forgets the measurements of the previous path when a request goes to another one.
   * @param {string} url
   */
  #observePath(url) {
    if (this.#origin && getOrigin(url) !== this.#origin) {
      this.#throughput = undefined;
      this.#errorCount = 0;
      this.#waste.pathBytes = 0;
    }
    this.#origin = getOrigin(url);
  }

  /** @param {number} now */
  #buildMembers(now) {
    const members = ['v=2', `sta=${this.#getPlayerState()}`, `bl=(${Math.round(1000 * measureBuffer(this.#video))})`];
    if (this.#origin) {
      members.push(`url="${this.#origin}"`, `br=(${Math.round(this.#bitrateKbps)})`);
    }
    if (this.#throughput && now - this.#throughput.completedAt <= MAX_THROUGHPUT_AGE_MS) {
      members.push(`mtp=(${Math.ceil(this.#throughput.kbps)})`);
    }
    if (this.#request) {
      members.push(`com.kiwara-age=${Math.round(now - this.#request.startedAt)}`, `com.kiwara-bytes=${this.#request.getLoadedBytes()}`);
    }
    if (this.#errorCount > 0) {
      members.push(`ec=(${Array(Math.min(this.#errorCount, 16)).fill('"request"').join(' ')})`);
    }
    return members;
  }

  /** Returns the CMCD state: starting, paused, seeking, rebuffering or playing. */
  #getPlayerState() {
    const video = this.#video;
    if (!this.#hasPlayed) {
      return 's';
    }
    if (video.paused) {
      return 'a';
    }
    if (video.seeking) {
      return 'k';
    }
    return video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA ? 'r' : 'p';
  }
}

/** @param {string} url */
function getOrigin(url) {
  return new URL(url, document.baseURI).origin;
}

/**
 * Returns the seconds that are buffered ahead of the playhead.
 * @param {HTMLMediaElement} video
 */
function measureBuffer({buffered, currentTime}) {
  for (let index = 0; index < buffered.length; index++) {
    if (buffered.start(index) <= currentTime + 0.1 && currentTime <= buffered.end(index)) {
      return buffered.end(index) - currentTime;
    }
  }
  return 0;
}

/**
 * Steers an hls.js instance. Call it before loadSource. It stops when the instance is destroyed.
 * @param {import('hls.js').default} hls
 * @param {HTMLMediaElement} video
 * @param {Options} [options]
 */
export function steerHlsJs(hls, video, options = {}) {
  const {Events} = /** @type {typeof import('hls.js').default} */ (hls.constructor);
  /** @param {number} kbps */
  const capLevels = (kbps) => {
    hls.autoLevelCapping = Math.max(hls.levels.findLastIndex((level) => level.bitrate <= 1000 * kbps), 0);
  };
  const client = new SteeringClient(video, options, capLevels);
  // By default, hls.js never returns to a level on which one request has failed.
  hls.config.errorPenaltyExpireMs ||= LEVEL_PENALTY_MS;
  const setUpRequest = hls.config.xhrSetup;
  hls.config.xhrSetup = (xhr, url, ...rest) => {
    const reportingUrl = client.addReport(url);
    if (reportingUrl !== url) {
      xhr.open('GET', reportingUrl, true);
    }
    return setUpRequest?.(xhr, reportingUrl, ...rest);
  };
  hls.on(Events.MANIFEST_PARSED, () => capLevels(client.ceilingKbps));
  hls.on(Events.LEVELS_UPDATED, () => capLevels(client.ceilingKbps));
  hls.on(Events.STEERING_MANIFEST_LOADED, (_, data) => client.acceptManifest(data.steeringManifest));
  hls.on(Events.FRAG_LOADING, (_, {frag}) => {
    if (frag.type === 'main' && frag.sn !== 'initSegment') {
      client.startRequest({url: frag.url, bitrateKbps: hls.levels[frag.level].bitrate / 1000, getLoadedBytes: () => frag.stats.loaded});
    }
  });
  hls.on(Events.FRAG_LOADED, (_, {frag}) => frag.type === 'main' && client.endRequest());
  hls.on(Events.FRAG_LOAD_EMERGENCY_ABORTED, () => client.endRequest());
  hls.on(Events.ERROR, (_, error) => {
    if (error.type === 'networkError' && error.details !== 'aborted') {
      client.recordError(error.frag?.url ?? error.url ?? error.context?.url ?? '');
    }
  });
  hls.on(Events.DESTROYING, () => client.stop());
}

/**
 * Steers a dash.js MediaPlayer. Call it before attachSource. It stops when the stream is torn down.
 * @param {import('dashjs').MediaPlayerClass} player
 * @param {HTMLMediaElement} video
 * @param {Options} [options]
 */
export function steerDashJs(player, video, options = {}) {
  const client = new SteeringClient(video, options, (kbps) => player.updateSettings({streaming: {abr: {maxBitrate: {video: kbps}}}}));
  /** @param {any} request */
  const isVideoSegment = (request) => request?.mediaType === 'video' && request.type === 'MediaSegment';
  player.addRequestInterceptor(async (request) => {
    const segment = /** @type {any} */ (request.customData)?.request;
    if (isVideoSegment(segment)) {
      client.startRequest({url: request.url, bitrateKbps: segment.bandwidth / 1000, getLoadedBytes: () => segment.bytesLoaded || 0});
    }
    request.url = client.addReport(request.url);
    return request;
  });
  player.addResponseInterceptor(async (response) => {
    const {url, customData} = response.request;
    if (!response.status || response.status >= 400) {
      client.recordError(url);
    } else if (url.includes(STEERING_PATH)) {
      client.acceptManifest(response.data);
    } else if (isVideoSegment(/** @type {any} */ (customData)?.request)) {
      client.endRequest(response.data?.byteLength);
    }
    return response;
  });
  player.on('fragmentLoadingAbandoned', (/** @type {any} */ event) => isVideoSegment(event.request) && client.endRequest());
  player.on('streamTeardownComplete', () => client.stop());
}

/**
 * Steers a Shaka Player, for HLS or DASH. Call it before load.
 * @param {any} player A shaka.Player.
 * @param {HTMLMediaElement} video
 * @param {Options} [options]
 */
export function steerShaka(player, video, options = {}) {
  const client = new SteeringClient(video, options, (kbps) => player.configure('abr.restrictions.maxBandwidth', 1000 * kbps));
  /** @param {any} context */
  const isVideoSegment = (context) => context?.stream?.type === 'video' && Boolean(context.segment);
  let loadedBytes = 0;
  // Only the ABR manager hears of a download's progress.
  const createAbrManager = player.getConfiguration().abrFactory;
  player.configure('abrFactory', () => {
    const manager = createAbrManager();
    const recordDownload = manager.segmentDownloaded.bind(manager);
    manager.segmentDownloaded = (/** @type {any[]} */ ...progress) => {
      const [, bytes, , , context] = progress;
      loadedBytes += isVideoSegment(context) ? bytes : 0;
      recordDownload(...progress);
    };
    return manager;
  });
  const engine = player.getNetworkingEngine();
  engine.registerRequestFilter((/** @type {number} */ _, /** @type {any} */ request, /** @type {any} */ context) => {
    if (isVideoSegment(context)) {
      loadedBytes = 0;
      const variant = player.getVariantTracks().find((/** @type {any} */ track) => track.videoId === context.stream.id);
      client.startRequest({url: request.uris[0], bitrateKbps: (variant?.bandwidth ?? 0) / 1000, getLoadedBytes: () => loadedBytes});
    }
    request.uris = request.uris.map((/** @type {string} */ url) => client.addReport(url));
  });
  engine.registerResponseFilter((/** @type {number} */ _, /** @type {any} */ response, /** @type {any} */ context) => {
    if (response.uri.includes(STEERING_PATH)) {
      client.acceptManifest(JSON.parse(new TextDecoder().decode(response.data)));
    } else if (isVideoSegment(context)) {
      client.endRequest(response.data.byteLength);
    }
  });
  player.addEventListener('downloadfailed', (/** @type {any} */ event) => {
    if (event.aborted) {
      client.endRequest();
    } else {
      client.recordError(event.request.uris[0]);
    }
  });
  player.addEventListener('unloading', () => client.stop());
}
