// Collects the measurements of the current pathway, and encodes reports as CMCD.

// A finished download describes the path for this long.
const MAX_DOWNLOAD_AGE_MS = 4000;
const MAX_ERROR_COUNT = 16;
// A player that waits longer for each segment cannot keep up with the stream anyway.
const MAX_COMMON_WAIT_MS = 2000;
// The rate of the manifests is their mean over this time.
const MANIFEST_WINDOW_MS = 10_000;

/**
 * CTA-5004-B permits only strings and tokens as the values of custom keys.
 * @param {string} name
 * @param {number} value
 */
const encodeCustomKey = (name, value) => `com.kiwara-${name}="${Math.round(value)}"`;

export class Measurements {
  /** The bitrate of the latest video request. */
  bitrateKbps = 0;
  /** The number of failed attempts since the last report. */
  errorCount = 0;
  /** @type {{byteCount: number, elapsedMs: number, endedAt: number, isComplete: boolean} | undefined} */
  #download;
  /** @type {{byteCount: number, endedAt: number}[]} */
  #manifests = [];
  /** @type {{pathway: string, waitMs: number}[]} The last time to a first byte on each of the last two pathways. */
  #waits = [];

  /** The time to a first byte that two pathways have had, and that is thus due to the viewer's link or to the origin. */
  get commonWaitMs() {
    return this.#waits.length < 2 ? 0 : Math.min(...this.#waits.map(({waitMs}) => waitMs), MAX_COMMON_WAIT_MS);
  }

  /**
   * @param {string} pathway
   * @param {number} waitMs The time to a first byte, or a lower bound of it.
   */
  recordWait(pathway, waitMs) {
    this.#waits = [...this.#waits.filter((wait) => wait.pathway !== pathway).slice(-1), {pathway, waitMs}];
  }

  /**
   * Records a manifest that the token bucket has paid for.
   * @param {number} now
   * @param {number} byteCount
   */
  recordManifest(now, byteCount) {
    this.#manifests = [...this.#listRecentManifests(now), {byteCount, endedAt: now}];
  }

  /** @param {number} now */
  #listRecentManifests(now) {
    return this.#manifests.filter(({endedAt}) => now - endedAt < MANIFEST_WINDOW_MS);
  }

  /**
   * Records a video download that has completed or was abandoned.
   * @param {number} now
   * @param {import('./attempt.js').Attempt} attempt
   * @param {boolean} isComplete
   */
  recordDownload(now, attempt, isComplete) {
    if (attempt.loadedBytes > 0) {
      this.#download = {byteCount: attempt.loadedBytes, elapsedMs: Math.max(attempt.pathAgeMs, 1), endedAt: now, isComplete};
    }
  }

  /** Discards the values that describe a pathway. */
  clearPathway() {
    this.#download = undefined;
    this.errorCount = 0;
  }

  /**
   * Returns a CMCD dictionary, and resets the error count.
   * @param {number} now
   * @param {import('./playback.js').Playback} playback
   * @param {import('./attempt.js').Attempt | undefined} attempt The request in flight.
   * @param {boolean} isResuming
   */
  takeCmcd(now, playback, attempt, isResuming) {
    const members = ['v=2', `sta=${playback.state}`, `bl=(${Math.round(playback.bufferMs)})`];
    if (this.bitrateKbps > 0) {
      members.push(`br=(${Math.round(this.bitrateKbps)})`);
    }
    const download = this.#download;
    if (download && now - download.endedAt <= MAX_DOWNLOAD_AGE_MS) {
      members.push(`mtp=(${Math.ceil((8 * download.byteCount) / download.elapsedMs)})`);
      if (download.isComplete) {
        members.push(encodeCustomKey('sb', download.byteCount), encodeCustomKey('sd', download.elapsedMs));
      }
    }
    if (attempt) {
      members.push(encodeCustomKey('age', attempt.pathAgeMs), encodeCustomKey('bytes', attempt.loadedBytes));
    }
    if (this.errorCount > 0) {
      members.push(`ec=(${Array(Math.min(this.errorCount, MAX_ERROR_COUNT)).fill('"request"').join(' ')})`);
    }
    const manifestBits = this.#listRecentManifests(now).reduce((sum, {byteCount}) => sum + 8 * byteCount, 0);
    if (manifestBits > 0) {
      members.push(encodeCustomKey('oh', Math.ceil(manifestBits / MANIFEST_WINDOW_MS)));
    }
    if (isResuming) {
      members.push(encodeCustomKey('rs', 1));
    }
    this.errorCount = 0;
    return members.join(',');
  }
}
