// Supervises a player's requests: it starts, retries, moves and abandons them.

import {Attempt} from './attempt.js';
import {Download} from './download.js';
import {BitrateLimiter} from './limiter.js';
import {parseSteeringSignals} from './manifest.js';
import {Pathways} from './pathways.js';
import {LOW_BUFFER_MS, Playback} from './playback.js';
import {Measurements} from './report.js';
import {Steering} from './steering.js';

const UPDATE_INTERVAL_MS = 100;
const PARTIAL_CONTENT_STATUS = 206;
// The gate's refusals are no fault of the path.
const REFUSAL_STATUSES = [401, 403];

export class Session {
  /** @type {Set<Download>} In the order of their start. */
  #downloads = new Set();
  /** @type {Steering | undefined} Undefined unless the manifest names a steer edge. */
  #steering;
  #measurements = new Measurements();
  /** @type {import('./pathways.js').Resource | undefined} The last segment that was downloaded from a pathway. */
  #lastSegment;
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

  /**
   * Reads a manifest before the player does. The first one that names a steer edge starts the steering.
   * @param {string} text
   * @param {string} url
   */
  readManifest(text, url) {
    const signals = parseSteeringSignals(text, url);
    if (signals && this.#steering) {
      this.#steering.pathways = new Pathways(signals.alternatives);
    } else if (signals) {
      this.#steering = new Steering(performance.now(), signals, url, this.#options.ceilingKbps ?? 0, {
        takeCmcd: (isResuming) => this.#measurements.takeCmcd(performance.now(), this.#playback, this.#selectReportedAttempt(), isResuming),
        onDirective: (hasMoved) => this.#handleDirective(hasMoved),
      });
      this.#limiter.grant = this.#steering.grant;
    }
  }

  /**
   * Takes over request. None of its methods is called before this one returns.
   * @param {import('./types.js').PlayerRequest} request
   */
  startDownload(request) {
    const download = new Download(request, this.#steering?.pathways.findResource(request.url));
    this.#downloads.add(download);
    this.#isLowLatency ||= request.isEncoderPaced;
    this.#timer ||= window.setInterval(() => this.#update(), UPDATE_INTERVAL_MS);
    this.#scheduleUpdate();
    return download;
  }

  /**
   * Ends download at the player's request.
   * @param {Download} download
   */
  cancelDownload(download) {
    this.#sampleProgress(performance.now(), download);
    download.cancelAttempt();
    this.#downloads.delete(download);
  }

  /** @param {Download} download */
  completeAttempt(download) {
    const now = performance.now();
    this.#sampleProgress(now, download);
    this.#recordDownload(now, download, true);
    if (download.isMedia && download.resource) {
      this.#lastSegment = download.resource;
    }
    if (download.request.type === 'video') {
      this.#limiter.raiseLimit(download, this.#playback.bufferMs);
      // The player must have the segment before the new limit. Shaka Player would switch at once, and discard it.
      setTimeout(() => this.#scheduleUpdate(), 0);
    }
    this.#downloads.delete(download);
    download.attempt = undefined;
  }

  /**
   * Handles a failed attempt. It returns false if the adapter must give the error to the player.
   * @param {Download} download
   * @param {number} status 0 for a network error or a timeout.
   */
  failAttempt(download, status) {
    const now = performance.now();
    this.#sampleProgress(now, download);
    if (download.resource && download.request.type !== 'other' && !REFUSAL_STATUSES.includes(status)) {
      this.#measurements.errorCount++;
      this.#steering?.connection.requestUrgentReport();
      this.#scheduleUpdate();
    }
    if (this.#steering?.isRefused || !download.scheduleRetry(now, status)) {
      this.#downloads.delete(download);
      download.attempt = undefined;
      return false;
    }
    this.#restartDownload(now, download);
    return true;
  }

  /** Ends the current playback. The player may then load another. */
  reset() {
    clearInterval(this.#timer);
    this.#timer = 0;
    this.#downloads.forEach((download) => this.cancelDownload(download));
    this.#steering?.connection.suspend();
    this.#steering = undefined;
    this.#lastSegment = undefined;
    this.#playback.restoreRate();
    this.#playback = new Playback(this.#video);
    this.#measurements = new Measurements();
    this.#limiter.reset();
    this.#isLowLatency = false;
  }

  #scheduleUpdate() {
    Promise.resolve().then(() => this.#timer && this.#update());
  }

  #update() {
    const now = performance.now();
    this.#steering?.advance(now, this.#video.paused || !this.#lastSegment);
    const failing = [...this.#downloads].find((download) => download.resource && download.request.type !== 'other' && download.isFailing);
    if (failing) {
      failing.hasFailed = true;
      this.#steering?.considerFailover(now, failing.requestedAt);
    }
    this.#limiter.applyLimit();
    for (const download of [...this.#downloads]) {
      // A player can answer the abandonment of one request by aborting others.
      if (this.#downloads.has(download)) {
        this.#superviseDownload(now, download);
      }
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
    const isStarved = this.#lastSegment ? !this.#video.paused && this.#playback.bufferMs < LOW_BUFFER_MS : download.hasFailed;
    if (steering && !steering.requestAccess(now, download.isMedia || download.request.isProbe || isStarved)) {
      if (steering.isRefused) {
        this.cancelDownload(download);
        download.request.refuse();
      }
      return;
    }
    const {type, url, bitrateKbps, durationMs} = download.request;
    if (type === 'video' && this.#lowerRendition(now, download)) {
      return;
    }
    const isAffordable = !steering || !download.isMedia || steering.grant.canAfford(bitrateKbps * durationMs, type === 'video' ? this.#sumPendingBits() : 0);
    if (!download.attempt && now >= download.retryAt && isAffordable) {
      const routedUrl = download.resource?.getUrl(steering?.pathway ?? '') ?? url;
      download.attempt = new Attempt(now, download.request, routedUrl, this.#playback.bufferEndMs);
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
    if (download.request.bitrateKbps <= this.#limiter.ceilingKbps) {
      this.#recordDownload(now, download, false);
      this.#steering?.connection.requestUrgentReport();
    }
    this.#abandonDownload(download);
    return true;
  }

  /** Returns the bits that the video requests in flight have yet to take from the token bucket. */
  #sumPendingBits() {
    return [...this.#downloads].reduce((sum, {attempt, request}) => sum + (attempt && request.type === 'video' ? attempt.remainingBits : 0), 0);
  }

  /** @param {Download} download */
  #abandonDownload(download) {
    if (this.#downloads.has(download)) {
      this.cancelDownload(download);
      download.request.abandon();
    }
  }

  /**
   * Ends the attempt in flight, so that the session or else the player requests the resource again.
   * @param {number} now
   * @param {Download} download
   */
  #restartDownload(now, download) {
    if (download.attempt?.transfer.hasDeliveredData) {
      this.#abandonDownload(download);
    } else {
      this.#sampleProgress(now, download);
      download.cancelAttempt();
    }
  }

  /**
   * Charges the new bytes of download to the token bucket, and reports it once it is late.
   * @param {number} now
   * @param {Download} download
   */
  #sampleProgress(now, {attempt, resource, isMedia}) {
    if (!attempt) {
      return;
    }
    const wasLate = attempt.isLate;
    const byteCount = attempt.sampleProgress(now, this.#playback.bufferEndMs);
    if (resource && isMedia) {
      this.#steering?.grant.charge(byteCount);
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

  /** Returns the attempt that says most about the path: a late video request, another late one, or a video request. */
  #selectReportedAttempt() {
    const inFlight = [...this.#downloads].filter((download) => download.attempt && download.resource);
    const late = inFlight.filter((download) => download.attempt?.isLate);
    return (late.find((download) => download.measuresPath) ?? late[0] ?? inFlight.find((download) => download.measuresPath))?.attempt;
  }

  /** @param {boolean} hasMoved */
  #handleDirective(hasMoved) {
    if (hasMoved) {
      this.#arriveAtPathway();
      for (const download of [...this.#downloads].filter(({resource}) => resource)) {
        this.#restartDownload(performance.now(), download);
        download.retryAt = 0;
      }
      this.#measurements.clearPathway();
    }
    this.#notifyChange();
    this.#scheduleUpdate();
  }

  /**
   * Requests one byte from a new pathway, unless a media request is about to go there. The PoP's headroom has room for an
   * arrival now, and the player's next request can be a whole segment later. This also opens the connection for it.
   */
  #arriveAtPathway() {
    const needsMedia = [...this.#downloads].some(({isMedia, resource}) => isMedia && resource);
    if (this.#steering && this.#lastSegment && !needsMedia && !this.#video.paused) {
      requestFirstByte(this.#lastSegment.getUrl(this.#steering.pathway));
    }
  }

  #notifyChange() {
    this.#notifiedCeilingKbps = this.#limiter.ceilingKbps;
    this.#options.onChange?.({pathway: this.#steering?.pathway ?? '', ceilingKbps: this.#limiter.ceilingKbps || this.#limiter.appliedKbps});
  }
}

/** @param {string} url */
async function requestFirstByte(url) {
  try {
    const response = await fetch(url, {headers: {Range: 'bytes=0-0'}, cache: 'no-store'});
    if (response.status !== PARTIAL_CONTENT_STATUS) {
      await response.body?.cancel();
    }
  } catch {
    // The player's own requests find and report a PoP that fails.
  }
}
