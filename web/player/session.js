// Supervises a player's requests: it starts, retries, moves and abandons them.

import {Attempt} from './attempt.js';
import {Download, mayBeMissing} from './download.js';
import {BitrateLimiter} from './limiter.js';
import {LOW_BUFFER_MS, Playback} from './playback.js';
import {Measurements} from './report.js';
import {Steering} from './steering.js';

const UPDATE_INTERVAL_MS = 100;
// A session in the background keeps its connection for this long after a media request, as between an interstitial's segments.
const BACKGROUND_REPORTING_MS = 10_000;
// A segment can leave the live window while its request waits this long. Its error is then kept from the player, as are those
// of the next seconds: Shaka Player repeats an abandoned prefetch before it chooses another segment.
const MIN_EXPIRY_AGE_MS = 10_000;
const EXPIRY_RECOVERY_MS = 5000;
const ALL_TRACKS_REFUSAL_TIMEOUT_MS = 10_000;
// Empty segments of one track are reported after this many segment durations.
const MAX_GAP_DURATION_COUNT = 2;
const PARTIAL_CONTENT_STATUS = 206;
const NOT_FOUND_STATUS = 404;
const TOO_MANY_REQUESTS_STATUS = 429;
const REFUSAL_HEADER = 'steer-refusal';

export class Session {
  /** @type {Set<Download>} In the order of their start. */
  #downloads = new Set();
  /** @type {Steering | undefined} Undefined unless the manifest names a steer edge. */
  #steering;
  #measurements = new Measurements();
  /** @type {import('./pathways.js').Resource | undefined} The last segment that was downloaded from a pathway. */
  #lastSegment;
  /** @type {Map<string, number>} The size of the last completed download of each type. */
  #sizesByType = new Map();
  /** @type {Map<string, number>} The time of the first request of each type that has failed since the last success or move. */
  #failingSinceByType = new Map();
  /** @type {Map<string, number>} The time of the first refusal of each type since its last success. */
  #refusedSinceByType = new Map();
  /** @type {Map<unknown, {isPlaylist: boolean, isReplaced: boolean}>} The renditions that were last missing, and whether another has been served since. */
  #missingRenditions = new Map();
  /** @type {Map<string, {since: number, pathways: Set<string>}>} The unusable bodies of each type since its last usable one. */
  #unusableBodiesByType = new Map();
  /** @type {string[]} The playlists of all variants. */
  #variantUrls = [];
  #completedAt = -Infinity;
  #expiredAt = -Infinity;
  /** Whether a media request has been sent since the last admission or move. */
  #hasRequestedMedia = false;
  /** The player has not loaded this session, or has unloaded it. */
  #isInBackground = true;
  #backgroundReportingUntil = 0;
  #notifiedCeilingKbps = Infinity;
  #isLowLatency = false;
  #wasStalled = false;
  #timer = 0;
  #video;
  #playback;
  #options;
  #limiter;

  /**
   * @param {HTMLMediaElement} video
   * @param {import('./types.js').Options} options
   * @param {import('./types.js').Adapter} adapter
   */
  constructor(video, options, adapter) {
    this.#video = video;
    this.#playback = new Playback(video);
    this.#options = options;
    this.#limiter = new BitrateLimiter(adapter, options.ceilingKbps || Infinity);
  }

  get #isPaused() {
    return this.#isInBackground || this.#video.paused;
  }

  /**
   * Starts the steering, or updates its pathways.
   * @param {import('./manifest.js').SteeringSignals} signals
   * @param {string[]} manifestUrls Before and after redirects.
   */
  readSignals(signals, manifestUrls) {
    this.#variantUrls = signals.variantUrls;
    if (this.#steering) {
      this.#steering.replacePathways(signals);
      return;
    }
    this.#steering = new Steering(performance.now(), signals, manifestUrls, this.#options.ceilingKbps ?? 0, {
      takeCmcd: (isResuming) => this.#takeCmcd(isResuming),
      onDirective: (hasMoved) => this.#handleDirective(hasMoved),
    });
    this.#limiter.grant = this.#steering.grant;
  }

  /**
   * @param {string} requestUrl
   * @param {string} responseUrl
   */
  recordRedirect(requestUrl, responseUrl) {
    this.#steering?.pathways.recordRedirect(requestUrl, responseUrl);
  }

  /** @param {string} url */
  findResource(url) {
    return this.#steering?.pathways.findResource(url);
  }

  /**
   * Returns url on the present pathway.
   * @param {string} url
   */
  routeUrl(url) {
    return this.#signUrl(this.findResource(url)?.getUrl(this.#steering?.pathway ?? '') ?? url);
  }

  /** @param {string} url */
  #signUrl(url) {
    return this.#steering?.connection.signUrl(url) ?? url;
  }

  /**
   * Lets the session limit the player, and report on video.
   * @param {HTMLMediaElement} video
   * @param {import('./types.js').Options} options
   */
  enterForeground(video, options) {
    this.#isInBackground = false;
    this.#video = video;
    this.#options = options;
    this.#playback = new Playback(video);
    this.#notifiedCeilingKbps = Infinity;
    this.#limiter.enable();
  }

  applyLimit() {
    this.#limiter.applyLimit();
  }

  /** Leaves the player to another session. This one then runs only while it has downloads. */
  enterBackground() {
    this.#isInBackground = true;
    this.#playback.restoreRate();
    this.#limiter.disable();
    this.#stopIfUnused();
  }

  /**
   * Takes over request. None of its methods is called before this one returns.
   * @param {import('./types.js').PlayerRequest} request
   */
  startDownload(request) {
    const download = new Download(request, this.findResource(request.url));
    this.#downloads.add(download);
    if (this.#isInBackground && download.isMedia) {
      this.#backgroundReportingUntil = download.requestedAt + BACKGROUND_REPORTING_MS;
    }
    this.#isLowLatency ||= request.isEncoderPaced || Boolean(request.isPart);
    this.#timer ||= window.setInterval(() => this.#update(), UPDATE_INTERVAL_MS);
    this.#scheduleUpdate();
    return download;
  }

  /**
   * Ends download at the player's request.
   * @param {Download} download
   */
  cancelDownload(download) {
    this.#cancelAttempt(performance.now(), download, false);
    this.#downloads.delete(download);
  }

  cancelDownloads() {
    this.#backgroundReportingUntil = 0;
    this.#downloads.forEach((download) => this.cancelDownload(download));
  }

  /**
   * Handles a response with a status of success. It returns true if the adapter must give that to the player. An unusable body
   * counts as a missing file, so the player gets it only after the retries.
   * @param {Download} download
   * @param {(name: string) => unknown} [getHeader] Returns the response header with a name in lower case.
   * @param {unknown} [body] Undefined if the request asks for none.
   */
  completeAttempt(download, getHeader, body) {
    const now = performance.now();
    if (!download.isUnusable(body)) {
      this.#unusableBodiesByType.delete(download.request.type);
    } else if (this.#recordUnusableBody(now, download, body)) {
      return !this.failAttempt(download, NOT_FOUND_STATUS);
    }
    this.#sampleProgress(now, download);
    this.#recordDownload(now, download, true);
    this.#recordAnswer(download);
    if (download.resource) {
      this.#completedAt = now;
      this.#refusedSinceByType.delete(download.request.type);
      this.#recordServedRendition(download);
      const loadedBytes = download.attempt?.loadedBytes ?? 0;
      this.#sizesByType.set(download.request.type, loadedBytes);
      if (!download.isMedia && this.#isCharged(download)) {
        // A loader counts decoded bytes, and a PoP bills the compressed ones.
        const billedBytes = Math.min(Number(getHeader?.('content-length')) || Infinity, loadedBytes);
        this.#steering?.grant.charge(billedBytes - loadedBytes);
        this.#sizesByType.set(download.request.type, billedBytes);
        if (download.isOverhead) {
          this.#measurements.recordManifest(now, billedBytes);
        }
      }
      if (this.#failingSinceByType.delete(download.request.type) || download.isMedia) {
        this.#steering?.cancelFailover();
      }
      this.#lastSegment = download.isMedia ? download.resource : this.#lastSegment;
    }
    if (download.request.type === 'video') {
      this.#limiter.raiseLimit(download, this.#playback.bufferMs);
      // The player must have the segment before the new limit. Shaka Player would switch at once, and discard it.
      setTimeout(() => this.#scheduleUpdate(), 0);
    }
    this.#downloads.delete(download);
    download.attempt = undefined;
    return true;
  }

  /**
   * Notes an unusable body, and reports whether that is the fault of the pathway. It is the origin's once every pathway has sent
   * one. An empty segment can be a gap of the packager, unless the other track is empty too, or later segments are.
   * @param {number} now
   * @param {Download} download
   * @param {any} body
   */
  #recordUnusableBody(now, {request: {type, durationMs}}, body) {
    const bodies = this.#unusableBodiesByType.get(type) ?? {since: now, pathways: new Set()};
    this.#unusableBodiesByType.set(type, bodies);
    bodies.pathways.add(this.#steering?.pathway ?? '');
    const mayBeGap = body.byteLength === 0 && this.#unusableBodiesByType.size === 1 && now - bodies.since < MAX_GAP_DURATION_COUNT * durationMs;
    return bodies.pathways.size < Math.max(2, this.#steering?.pathways.names.length ?? 0) && !mayBeGap;
  }

  /**
   * Handles a failed attempt. It returns false if the adapter must give the error to the player.
   * @param {Download} download
   * @param {number} status 0 for a network error or a timeout.
   * @param {(name: string) => unknown} [getHeader] Returns the response header with a name in lower case.
   */
  failAttempt(download, status, getHeader) {
    const now = performance.now();
    this.#sampleProgress(now, download);
    if (status > 0) {
      this.#recordAnswer(download);
    }
    // A gate's 429 is about this session's bytes, and a CDN's own is about the path.
    const isOverGrant = status === TOO_MANY_REQUESTS_STATUS && Boolean(getHeader?.(REFUSAL_HEADER));
    const isKnownMissing = mayBeMissing(status) && this.#recordMissingRendition(download);
    if (download.resource && download.request.type !== 'other' && !isOverGrant && !isKnownMissing) {
      this.#measurements.errorCount++;
      this.#steering?.connection.requestUrgentReport();
      this.#scheduleUpdate();
    }
    const refusedSince = isKnownMissing && !download.isMedia ? -Infinity : this.#refusedSinceByType.get(download.request.type) ?? Infinity;
    if (download.resource && download.mayBeRefusal(status)) {
      this.#refusedSinceByType.set(download.request.type, Math.min(refusedSince, now));
    }
    // While video and audio are both refused, a playlist's success does not show that just one file is missing.
    const areAllTracksRefused = download.isMedia && ['video', 'audio'].every((type) => this.#refusedSinceByType.has(type)) &&
      now - refusedSince < ALL_TRACKS_REFUSAL_TIMEOUT_MS;
    const isRetried = !this.#steering?.isRefused && download.scheduleRetry(now, status, this.#completedAt, areAllTracksRefused ? Infinity : refusedSince);
    if (download.isMissingSegment(status) && now - download.requestedAt >= MIN_EXPIRY_AGE_MS) {
      this.#expiredAt = now;
    }
    const mayHaveExpired = download.isMissingSegment(status) && now - this.#expiredAt < EXPIRY_RECOVERY_MS;
    if (!isRetried && !mayHaveExpired) {
      this.#downloads.delete(download);
      download.attempt = undefined;
      return false;
    }
    if (!isRetried || download.attempt?.transfer.hasDeliveredData) {
      this.#abandonDownload(download, true);
    } else {
      download.cancelAttempt();
    }
    return true;
  }

  /**
   * Returns a name of url that is the same on each pathway, and with any query.
   * @param {string} url
   */
  #getFileKey(url) {
    return this.findResource(url)?.getUrl(this.#steering?.pathways.names[0] ?? '').split('?')[0];
  }

  /**
   * Returns the bitrate of a video segment, or the name of an initialization segment or a variant's playlist. For any other
   * request the result is falsy.
   * @param {Download} download
   */
  #getRenditionKey({request: {type, url, bitrateKbps}}) {
    const key = this.#getFileKey(url);
    return type === 'init' || (type === 'manifest' && this.#variantUrls.some((variantUrl) => this.#getFileKey(variantUrl) === key)) ? key : bitrateKbps;
  }

  /** @param {Download} download */
  #recordServedRendition(download) {
    const key = this.#missingRenditions.size > 0 && this.#getRenditionKey(download);
    if (key) {
      this.#missingRenditions.delete(key);
      this.#missingRenditions.forEach((missing) => (missing.isReplaced ||= download.request.type === (missing.isPlaylist ? 'manifest' : 'video')));
    }
  }

  /**
   * Notes that the file of download is missing, and reports whether its rendition has stayed so while another was served.
   * @param {Download} download
   */
  #recordMissingRendition(download) {
    const key = this.#getRenditionKey(download);
    if (key && !this.#missingRenditions.has(key)) {
      this.#missingRenditions.set(key, {isPlaylist: !download.isMedia, isReplaced: false});
    }
    return Boolean(this.#missingRenditions.get(key)?.isReplaced);
  }

  #stopIfUnused() {
    if (this.#isInBackground && this.#downloads.size === 0 && performance.now() >= this.#backgroundReportingUntil) {
      clearInterval(this.#timer);
      this.#timer = 0;
      this.#steering?.connection.suspend();
    }
  }

  #scheduleUpdate() {
    Promise.resolve().then(() => this.#timer && this.#update());
  }

  #update() {
    const now = performance.now();
    this.#steering?.advance(now, this.#isPaused || !this.#lastSegment);
    const failing = [...this.#downloads].find((download) => download.resource && download.request.type !== 'other' && download.isFailing);
    if (failing) {
      failing.hasFailed = true;
      const failingSince = this.#failingSinceByType.get(failing.request.type) ?? failing.requestedAt;
      this.#failingSinceByType.set(failing.request.type, failingSince);
      this.#steering?.considerFailover(now, failingSince);
    }
    this.#limiter.applyLimit();
    for (const download of [...this.#downloads]) {
      // A player can answer the abandonment of one request by aborting others.
      if (this.#downloads.has(download)) {
        this.#superviseDownload(now, download);
      }
    }
    if (this.#isInBackground) {
      if (this.#steering?.isWaiting || now < this.#backgroundReportingUntil || [...this.#downloads].some(({isMedia}) => isMedia)) {
        this.#steering?.sendDueReport(now);
      }
      this.#stopIfUnused();
      return;
    }
    const isStalled = this.#playback.state === 'r';
    if (isStalled && !this.#wasStalled) {
      this.#steering?.connection.requestUrgentReport();
    }
    this.#wasStalled = isStalled;
    if (this.#options.slowPlayback === false || this.#isLowLatency) {
      this.#playback.restoreRate();
    } else {
      this.#playback.adjustRate();
    }
    this.#steering?.sendDueReport(now);
    if (this.#limiter.ceilingKbps !== this.#notifiedCeilingKbps) {
      this.#notifyChange();
    }
  }

  /**
   * @param {number} now
   * @param {Download} download
   */
  #superviseDownload(now, download) {
    const steering = download.resource && this.#steering;
    this.#sampleProgress(now, download);
    // A player whose playlist fails requests no media, and is not idle.
    const isStarved = this.#lastSegment ? !this.#isPaused && this.#playback.bufferMs < LOW_BUFFER_MS : download.hasFailed;
    if (steering && !steering.requestAccess(now, download.isMedia || isStarved)) {
      if (steering.isRefused) {
        this.cancelDownload(download);
        download.request.refuse();
      }
      return;
    }
    const {type, bitrateKbps} = download.request;
    if (type === 'video' && this.#lowerRendition(now, download)) {
      return;
    }
    const isDue = !download.attempt && now >= download.retryAt && this.#canAfford(download);
    const isUnanswered = download.attempt?.loadedBytes === 0;
    const mayArrive = isDue && (download.retryAt > 0 || !this.#hasRequestedMedia);
    if (steering && download.isMedia && (isDue || isUnanswered) && steering.requireAdmission(now, mayArrive)) {
      download.hasFailed ||= isUnanswered;
      this.#cancelAttempt(now, download, true);
    } else if (isDue) {
      download.attempt = new Attempt(now, download.request, this.#signUrl(download.getUrl(steering?.pathway ?? '')), this.#playback.bufferEndMs,
        this.#measurements.commonWaitMs);
      download.pathway = steering?.pathway ?? '';
      this.#hasRequestedMedia ||= Boolean(steering) && download.isMedia;
      this.#measurements.bitrateKbps = bitrateKbps || this.#measurements.bitrateKbps;
    }
  }

  /**
   * Abandons a video download if a lower rendition should replace it, and reports whether it did.
   * @param {number} now
   * @param {Download} download
   */
  #lowerRendition(now, download) {
    if (!this.#limiter.lowerLimit(download, this.#playback.bufferMs)) {
      return false;
    }
    const isSlow = download.request.bitrateKbps <= this.#limiter.ceilingKbps;
    if (isSlow) {
      this.#recordDownload(now, download, false);
      this.#steering?.connection.requestUrgentReport();
    }
    this.#abandonDownload(download, isSlow);
    return true;
  }

  /**
   * Reports whether the token bucket pays for the bytes of download. While no edge could pay for manifests, only the meters count them.
   * @param {Download} download
   */
  #isCharged({resource, isOverhead}) {
    return Boolean(resource && (!isOverhead || (this.#steering?.grant.isChargingManifests && !this.#steering.connection.isUnreachable)));
  }

  /** @param {Download} download */
  #canAfford(download) {
    const {type, bitrateKbps, durationMs} = download.request;
    const grant = type !== 'other' && this.#isCharged(download) && this.#steering?.grant;
    const sizeBits = type === 'manifest' ? 8 * (this.#sizesByType.get(type) ?? 0) : bitrateKbps * durationMs;
    return !grant || grant.canAfford(sizeBits, type === 'video' ? this.#sumPendingBits() : 0);
  }

  /** Returns the bits that the video requests in flight have yet to take from the token bucket. */
  #sumPendingBits() {
    return [...this.#downloads].reduce((sum, {attempt, request}) => sum + (attempt && request.type === 'video' ? attempt.remainingBits : 0), 0);
  }

  /**
   * @param {Download} download
   * @param {boolean} isSlow
   */
  #abandonDownload(download, isSlow) {
    if (this.#downloads.delete(download)) {
      this.#cancelAttempt(performance.now(), download, isSlow);
      download.request.abandon();
    }
  }

  /**
   * Ends the attempt in flight, so that the session or else the player requests the resource again.
   * @param {Download} download
   */
  #restartDownload(download) {
    if (download.attempt?.transfer.hasDeliveredData) {
      this.#abandonDownload(download, false);
    } else {
      this.#cancelAttempt(performance.now(), download, false);
    }
  }

  /**
   * Ends the attempt in flight, and charges the token bucket for what the PoP may have sent: it bills that too.
   * @param {number} now
   * @param {Download} download
   * @param {boolean} isSlow
   */
  #cancelAttempt(now, download, isSlow) {
    this.#sampleProgress(now, download);
    if (download.attempt && this.#isCharged(download)) {
      this.#steering?.grant.charge(download.attempt.estimateBytesInFlight(this.#sizesByType.get(download.request.type) ?? 0, isSlow));
    }
    download.cancelAttempt();
  }

  /** @param {Download} download */
  #recordAnswer({attempt, resource, isMedia}) {
    if (attempt && resource && isMedia) {
      this.#steering?.recordAnswer(attempt.sentAt);
    }
  }

  /**
   * Charges the new bytes of download to the token bucket, and reports it once it is late.
   * @param {number} now
   * @param {Download} download
   */
  #sampleProgress(now, download) {
    const {attempt, resource} = download;
    if (!attempt) {
      return;
    }
    const wasLate = attempt.isLate;
    const wasWaiting = attempt.loadedBytes === 0;
    const byteCount = attempt.sampleProgress(now, this.#playback.bufferEndMs);
    if (byteCount > 0 && this.#isCharged(download)) {
      this.#steering?.grant.charge(byteCount);
      this.#recordAnswer(download);
    }
    if (resource && wasWaiting && (attempt.isLate || (byteCount > 0 && download.isMedia))) {
      this.#measurements.recordWait(download.pathway, attempt.waitMs);
    }
    if (resource && attempt.isLate && !wasLate) {
      this.#steering?.connection.requestUrgentReport();
    }
  }

  /**
   * @param {number} now
   * @param {Download} download
   * @param {boolean} isComplete
   */
  #recordDownload(now, {attempt, resource, measuresPath}, isComplete) {
    if (attempt && resource && measuresPath) {
      this.#measurements.recordDownload(now, attempt, isComplete);
    }
  }

  /** @param {boolean} isResuming */
  #takeCmcd(isResuming) {
    // The edge admits a player to another PoP than the one that has failed it.
    if (isResuming && [...this.#downloads].some(({hasFailed}) => hasFailed)) {
      this.#measurements.errorCount ||= 1;
    }
    return this.#measurements.takeCmcd(performance.now(), this.#playback, this.#selectReportedAttempt(), isResuming);
  }

  /** Returns the attempt that says most about the path: a late video request, another late one, or a video request. */
  #selectReportedAttempt() {
    const inFlight = [...this.#downloads].filter((download) => download.attempt && download.resource);
    const late = inFlight.filter((download) => download.attempt?.isLate);
    return (late.find((download) => download.measuresPath) ?? late[0] ?? inFlight.find((download) => download.measuresPath))?.attempt;
  }

  /** @param {boolean} hasMoved */
  #handleDirective(hasMoved) {
    if (hasMoved) {
      for (const download of [...this.#downloads].filter(({resource}) => resource)) {
        this.#restartDownload(download);
        download.retryAt = 0;
      }
      this.#arriveAtPathway();
      this.#measurements.clearPathway();
      this.#failingSinceByType.clear();
      this.#hasRequestedMedia = false;
    }
    this.#notifyChange();
    this.#scheduleUpdate();
  }

  /**
   * Requests one byte from a new pathway, unless a media request is about to go there. The PoP's headroom has room for an
   * arrival now, and the player's next request can be a whole segment later. This also opens the connection for it.
   */
  #arriveAtPathway() {
    const needsMedia = [...this.#downloads].some((download) => download.isMedia && download.resource && this.#canAfford(download));
    const steering = this.#steering;
    if (steering && this.#lastSegment && !needsMedia && !this.#isPaused) {
      const sentAt = performance.now();
      requestFirstByte(this.#signUrl(this.#lastSegment.getUrl(steering.pathway)), () => steering.recordAnswer(sentAt));
    }
  }

  #notifyChange() {
    if (this.#isInBackground) {
      return;
    }
    this.#notifiedCeilingKbps = this.#limiter.ceilingKbps;
    this.#options.onChange?.({pathway: this.#steering?.pathway ?? '', ceilingKbps: this.#limiter.ceilingKbps || this.#limiter.appliedKbps});
  }
}

/**
 * @param {string} url
 * @param {() => void} onAnswer
 */
async function requestFirstByte(url, onAnswer) {
  try {
    const response = await fetch(url, {headers: {Range: 'bytes=0-0'}, cache: 'no-store'});
    onAnswer();
    if (response.status !== PARTIAL_CONTENT_STATUS) {
      await response.body?.cancel();
    }
  } catch {
    // The player's own requests find and report a PoP that fails.
  }
}
