// Measures one HTTP request, and decides whether it is late and whether a lower rendition should replace it.
// Times are in ms and sizes in bits, so that size / time is kbit/s.

import {LOW_BUFFER_MS} from './playback.js';

const LATE_AGE_MS = 1000;
// This exceeds LATE_AGE_MS by a round trip to the edge, so that a move can keep the rendition.
const NO_PROGRESS_TIMEOUT_MS = 1200;
const HUNG_MS = 2000;
// Before these times, a rate shows round trips and TCP slow start, not the path.
const MIN_SAMPLE_AGE_MS = 500;
const MIN_RECEIVING_MS = 350;
// A segment must arrive this long before the buffer is empty, and within this many segment durations.
const BUFFER_MARGIN_MS = 1000;
const MAX_DURATION_COUNT = 1.9;
// A replacement's bitrate is at most this share of the measured rate, and less on a low buffer.
const REPLACEMENT_RATE_SHARE = 0.4;
// A replacement, with the time to request it, must take less than this share of the time that remains.
const REPLACEMENT_TIME_SHARE = 0.8;
const REQUEST_DELAY_MS = 100;
// A slow path has at most TCP's initial window in flight, and what it delivers in a long round trip.
const INITIAL_WINDOW_BYTES = 14_600;
const LONG_ROUND_TRIP_MS = 300;
// A session samples every 100 ms. A longer interval means that the page could not run, and has yet to see its bytes.
const MAX_SAMPLE_INTERVAL_MS = 300;

/**
 * Returns the highest of bitrates within limitKbps, or else the lowest. That is Infinity if there are none.
 * @param {number[]} bitrates
 * @param {number} limitKbps
 */
export const selectBitrate = (bitrates, limitKbps) => Math.max(Math.min(...bitrates), ...bitrates.filter((kbps) => kbps <= limitKbps));

export class Attempt {
  ageMs = 0;
  loadedBytes = 0;
  /** The attempt has fallen behind real time. It stays late. */
  isLate = false;
  #request;
  /** It excludes the time in which the page could not run, or the server waited for the part to exist. */
  #startedAt;
  #initialBufferEndMs;
  #firstByteAgeMs = 0;
  #lastByteAgeMs = 0;
  /** The time without bytes, or for an encoder-paced segment the time by which it trails the encoder. */
  #lagMs = 0;
  #commonWaitMs;

  /**
   * Sends request to url.
   * @param {number} now
   * @param {import('./types.js').PlayerRequest} request
   * @param {string} url
   * @param {number} bufferEndMs
   * @param {number} commonWaitMs The time to a first byte that no move would shorten.
   */
  constructor(now, request, url, bufferEndMs, commonWaitMs) {
    this.#commonWaitMs = commonWaitMs;
    this.#request = request;
    this.sentAt = now;
    this.#startedAt = now;
    this.#initialBufferEndMs = bufferEndMs;
    this.transfer = request.send(url, commonWaitMs);
  }

  /** The time to the first byte, or until now if there is none yet. */
  get waitMs() {
    return this.loadedBytes > 0 ? this.#firstByteAgeMs : this.ageMs;
  }

  /** The part of ageMs that is due to the pathway. */
  get pathAgeMs() {
    return this.ageMs - Math.min(this.waitMs, this.#commonWaitMs);
  }

  get isHung() {
    return this.isLate && this.ageMs - this.#lastByteAgeMs >= HUNG_MS;
  }

  get remainingBits() {
    return Math.max(this.#estimateSizeBits() - 8 * this.loadedBytes, 0);
  }

  /**
   * Returns the bytes that the PoP may have sent, and that will not arrive if the attempt is cancelled now.
   * @param {number} defaultSizeBytes The size if the request does not imply one.
   * @param {boolean} isSlow Whether the path is known to be too slow to have the whole response in flight.
   */
  estimateBytesInFlight(defaultSizeBytes, isSlow) {
    const remainingBytes = Math.max((this.#estimateSizeBits() / 8 || defaultSizeBytes) - this.loadedBytes, 0);
    const windowBytes = INITIAL_WINDOW_BYTES + (this.loadedBytes * LONG_ROUND_TRIP_MS) / Math.max(this.ageMs, LONG_ROUND_TRIP_MS);
    return isSlow || this.isLate ? Math.min(remainingBytes, windowBytes) : remainingBytes;
  }

  /**
   * Reads the transfer's progress, and returns the number of new bytes.
   * @param {number} now
   * @param {number} bufferEndMs
   */
  sampleProgress(now, bufferEndMs) {
    const byteCount = Math.max(this.transfer.progress.loaded - this.loadedBytes, 0);
    if (this.loadedBytes === 0) {
      this.#firstByteAgeMs = this.ageMs;
    }
    if (byteCount === 0) {
      this.#startedAt = Math.max(this.#startedAt, now - this.ageMs - MAX_SAMPLE_INTERVAL_MS);
    }
    if (byteCount + this.loadedBytes === 0) {
      this.#startedAt = Math.max(this.#startedAt, Math.min(now, this.#request.availableAt ?? 0));
    }
    this.ageMs = now - this.#startedAt;
    this.loadedBytes += byteCount;
    if (byteCount > 0) {
      this.#lastByteAgeMs = this.ageMs;
    }
    // The buffer follows the video, so it says nothing about an audio request.
    const followsBuffer = this.#request.isEncoderPaced && this.#request.type === 'video';
    this.#lagMs = Math.min(this.ageMs - (followsBuffer ? bufferEndMs - this.#initialBufferEndMs : this.#lastByteAgeMs), this.pathAgeMs);
    this.isLate ||= this.pathAgeMs >= LATE_AGE_MS && this.#isBehind();
    return byteCount;
  }

  /**
   * Returns the bitrate at which this video segment would arrive sooner if it were requested again, or 0 to continue.
   * @param {number[]} bitrates
   * @param {number} ceilingKbps
   * @param {number} bufferMs
   */
  findReplacement(bitrates, ceilingKbps, bufferMs) {
    const {durationMs, isEncoderPaced} = this.#request;
    if (this.ageMs >= NO_PROGRESS_TIMEOUT_MS && this.#lagMs >= NO_PROGRESS_TIMEOUT_MS) {
      return selectBitrate(bitrates, 0);
    }
    const {remainingBits} = this;
    const receivingMs = this.ageMs - this.#firstByteAgeMs;
    let limitKbps = ceilingKbps;
    let delayBits = 0;
    if (!isEncoderPaced && this.loadedBytes > 0 && this.ageMs >= MIN_SAMPLE_AGE_MS && receivingMs >= MIN_RECEIVING_MS) {
      const rateKbps = (8 * this.loadedBytes) / receivingMs;
      const availableMs = Math.min(bufferMs - BUFFER_MARGIN_MS, MAX_DURATION_COUNT * durationMs - this.ageMs);
      if (remainingBits / rateKbps >= availableMs) {
        limitKbps = Math.min(limitKbps, REPLACEMENT_RATE_SHARE * rateKbps * Math.min(bufferMs / LOW_BUFFER_MS, 1));
        delayBits = REQUEST_DELAY_MS * rateKbps;
      }
    }
    const kbps = selectBitrate(bitrates, limitKbps);
    return kbps * durationMs + delayBits < REPLACEMENT_TIME_SHARE * remainingBits ? kbps : 0;
  }

  /** Returns 0 if the size is unknown. */
  #estimateSizeBits() {
    return 8 * this.transfer.progress.total || this.#request.bitrateKbps * this.#request.durationMs;
  }

  #isBehind() {
    const {url, type, durationMs, isEncoderPaced} = this.#request;
    // A low-latency HLS server holds a playlist request until the part that it names exists.
    if (type === 'other' || url.includes('_HLS_msn=')) {
      return false;
    }
    if (this.#lagMs >= LATE_AGE_MS) {
      return true;
    }
    return !isEncoderPaced && durationMs > 0 && 8 * this.loadedBytes < (this.#estimateSizeBits() * this.pathAgeMs) / durationMs;
  }
}
