// Sets a player's bitrate limit from the ceiling, the token bucket and abandoned downloads.

import {selectBitrate} from './attempt.js';
import {LOW_BUFFER_MS} from './playback.js';

/** @typedef {import('./download.js').Download} Download */

export class BitrateLimiter {
  /** @type {import('./grant.js').Grant | undefined} Undefined while the playback is not steered. */
  grant;
  appliedKbps = Infinity;
  /** False while the player has not loaded this session, and its variants are those of another. */
  #isEnabled = false;
  /** The limit on video requests since an abandonment. */
  #replacementKbps = Infinity;
  #adapter;
  #initialKbps;

  /**
   * @param {import('./types.js').Adapter} adapter
   * @param {number} initialKbps The ceiling without a grant.
   */
  constructor(adapter, initialKbps) {
    this.#adapter = adapter;
    this.#initialKbps = initialKbps;
  }

  get ceilingKbps() {
    return this.grant?.ceilingKbps ?? this.#initialKbps;
  }

  enable() {
    this.#isEnabled = true;
    this.#replacementKbps = Infinity;
    // The player has the limit of another session.
    this.appliedKbps = NaN;
  }

  disable() {
    this.#isEnabled = false;
  }

  /** Gives the player its limit, if that has changed. */
  applyLimit() {
    if (!this.#isEnabled) {
      return;
    }
    const bitrates = this.#adapter.listBitrates();
    const lowestKbps = bitrates.length > 0 ? Math.min(...bitrates) : 0;
    this.grant?.recordLowestBitrate(lowestKbps);
    // dash.js ignores a limit below its lowest variant.
    const limitKbps = Math.max(Math.min(this.ceilingKbps, this.#replacementKbps), lowestKbps);
    if (limitKbps !== this.appliedKbps) {
      this.appliedKbps = limitKbps;
      this.#adapter.applyLimit(limitKbps);
    }
  }

  /**
   * Lowers the limit if a lower rendition should replace download, a video segment, and reports whether it did.
   * @param {Download} download
   * @param {number} bufferMs
   */
  lowerLimit(download, bufferMs) {
    if (!this.#isEnabled) {
      return false;
    }
    const bitrates = this.#adapter.listBitrates();
    const kbps = download.attempt
      ? download.attempt.findReplacement(bitrates, this.ceilingKbps, bufferMs)
      : selectBitrate(bitrates, Math.min(this.ceilingKbps, this.#findAffordableKbps(download, bufferMs)));
    // The comparison with replacementKbps ends the loop with a player that ignores its limit.
    if (kbps === 0 || kbps >= Math.min(download.request.bitrateKbps, this.#replacementKbps)) {
      return false;
    }
    this.#replacementKbps = kbps;
    this.applyLimit();
    return true;
  }

  /**
   * Raises a lowered limit to what download, a completed video segment, and the token bucket support. The player's own
   * estimate has not seen the abandoned request, so it would choose the same rendition again. The next applyLimit
   * passes it on.
   * @param {Download} download
   * @param {number} bufferMs
   */
  raiseLimit(download, bufferMs) {
    const {attempt, measuresPath} = download;
    const pathKbps = attempt && measuresPath ? (8 * attempt.loadedBytes) / Math.max(attempt.pathAgeMs, 1) : Infinity;
    const supportedKbps = Math.min(pathKbps, this.#findAffordableKbps(download, bufferMs));
    const isCeilingSupported = supportedKbps >= selectBitrate(this.#adapter.listBitrates(), this.ceilingKbps);
    this.#replacementKbps = isCeilingSupported ? Infinity : Math.max(supportedKbps, this.#replacementKbps);
  }

  /**
   * Returns the highest bitrate at which the token bucket can pay for a segment as long as that of download.
   * @param {Download} download
   * @param {number} bufferMs
   */
  #findAffordableKbps({request, resource}, bufferMs) {
    // After a cut to the floor, the bucket refills no faster than playback, so it could never fill a low buffer.
    const reservedMs = Math.max(LOW_BUFFER_MS - bufferMs, 0);
    return resource && this.grant ? this.grant.findAffordableKbps(request.durationMs, reservedMs) : Infinity;
  }
}
