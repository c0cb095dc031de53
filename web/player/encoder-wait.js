// Separates a download's transfer time from its waits for a low-latency encoder, and for a first byte on a distant link. Shaka Player
// counts all of those, so its throughput estimate falls with the bitrate that it plays, and it stays on a low rung.

const CHUNK_START_BOXES = ['styp', 'prft', 'emsg', 'moof'];
// Shaka Player takes a faster download for a cache hit, and ignores it.
const MIN_TRANSFER_MS = 10;

export class EncoderWait {
  #waitedMs;
  #readAt = performance.now();

  /** @param {number} commonWaitMs The time to a first byte that no rendition would shorten. */
  constructor(commonWaitMs) {
    this.#waitedMs = commonWaitMs;
  }

  /**
   * Counts the time since the previous read as waiting if data starts a CMAF chunk.
   * @param {Uint8Array} data
   */
  recordRead(data) {
    const now = performance.now();
    if (CHUNK_START_BOXES.includes(String.fromCharCode(...data.subarray(4, 8)))) {
      this.#waitedMs += now - this.#readAt;
    }
    this.#readAt = now;
  }

  /**
   * Returns elapsedMs without the waiting since the previous call.
   * @param {number} elapsedMs
   */
  subtractFrom(elapsedMs) {
    const transferMs = Math.max(elapsedMs - this.#waitedMs, Math.min(elapsedMs, MIN_TRANSFER_MS));
    this.#waitedMs = 0;
    return transferMs;
  }
}
