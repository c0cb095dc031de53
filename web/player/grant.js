// The ceiling schedule and the token bucket that a session has paid for.

// The session API's ceiling is paid for about 10 s, of which the page has used an unknown part.
const INITIAL_CEILING_MS = 5000;

/** A grant. Times are in ms and sizes in bits, so that size / time is kbit/s. */
export class Grant {
  /** Whether the bucket pays for manifests, because no gate charges them. */
  isChargingManifests = false;
  /** The bitrate of the lowest variant that the player may choose. */
  #lowestKbps = 0;
  /** @type {{kbps: number, bucketKbps: number, until: number}[]} The remaining steps. The last one never ends. */
  #steps;
  /** 0 until an edge has stated a bucket. */
  #depthMs = 0;
  #levelBits = Infinity;
  #updatedAt;
  /** The rate that an edge has paid for manifests. It adds to the refill rate, and not to the capacity. */
  #overhead = {kbps: 0, until: 0};

  /**
   * @param {number} now
   * @param {number} initialKbps The session API's ceiling, or 0 for the lowest variant.
   */
  constructor(now, initialKbps) {
    this.#updatedAt = now;
    this.#steps = [
      {kbps: initialKbps, bucketKbps: 0, until: now + INITIAL_CEILING_MS},
      {kbps: 0, bucketKbps: 0, until: Infinity},
    ];
  }

  get ceilingKbps() {
    return this.#steps[0].kbps;
  }

  /** The time until which an idle session's floor is paid for. */
  get idleUntil() {
    return this.#steps[this.#steps.length - 1].until;
  }

  get #refillKbps() {
    return this.#steps[0].bucketKbps;
  }

  get #capacityBits() {
    return this.#depthMs > 0 ? this.#refillKbps * this.#depthMs : Infinity;
  }

  /**
   * Keeps the lowest value, because a player can exclude its lowest variants for a while.
   * @param {number} kbps 0 if unknown.
   */
  recordLowestBitrate(kbps) {
    if (kbps > 0) {
      this.#lowestKbps = Math.min(this.#lowestKbps || kbps, kbps);
    }
  }

  /**
   * Replaces the schedule. The bucket starts with the floor's capacity, and a renewal adds no tokens.
   * @param {number} now
   * @param {number} sentAt The time from which the steps count.
   * @param {import('./types.js').GrantStep[]} steps
   * @param {number} depthMs
   */
  renew(now, sentAt, steps, depthMs) {
    this.advance(now);
    this.#steps = steps.map((step) => ({kbps: step.kbps, bucketKbps: step.bucket_kbps, until: sentAt + step.until_ms}));
    if (this.#depthMs === 0) {
      this.#levelBits = steps[steps.length - 1].bucket_kbps * depthMs;
    }
    this.#depthMs = depthMs;
    this.advance(now);
  }

  /**
   * Takes the X-OVERHEAD of a directive. One without a rate leaves the previous rate in force.
   * @param {number} sentAt The time from which until_ms counts.
   * @param {import('./types.js').Directive['X-OVERHEAD']} overhead
   */
  renewOverhead(sentAt, overhead) {
    this.isChargingManifests = Boolean(overhead);
    if (overhead?.kbps) {
      this.#overhead = {kbps: overhead.kbps, until: sentAt + overhead.until_ms};
    }
  }

  /** Ends the rate for manifests, which was paid for at the price of the previous pathway. */
  endOverhead() {
    this.#overhead.kbps = 0;
  }

  /** @param {number} durationMs */
  shortenSteps(durationMs) {
    [...this.#steps, this.#overhead].forEach((step) => (step.until -= durationMs));
  }

  /** Ends all steps above the floor. */
  fallToFloor() {
    this.#steps = this.#steps.slice(-1);
    this.#refill(this.#updatedAt);
  }

  /**
   * Refills the bucket until now, and drops the steps that have ended.
   * @param {number} now
   */
  advance(now) {
    while (this.#steps.length > 1 && this.#steps[0].until <= now) {
      this.#refill(this.#steps[0].until);
      this.#steps.shift();
    }
    this.#refill(now);
  }

  /**
   * Reports whether a download of sizeBits may start. A full bucket permits any size.
   * @param {number} sizeBits
   * @param {number} pendingBits What the downloads in flight have yet to take.
   */
  canAfford(sizeBits, pendingBits) {
    return this.#levelBits - pendingBits >= Math.min(sizeBits, this.#capacityBits);
  }

  /**
   * Returns the highest bitrate at which a segment of durationMs leaves the tokens for reservedMs of the lowest variant.
   * @param {number} durationMs
   * @param {number} reservedMs
   */
  findAffordableKbps(durationMs, reservedMs) {
    return this.#levelBits >= this.#capacityBits ? Infinity : (this.#levelBits - this.#lowestKbps * reservedMs) / durationMs;
  }

  /** @param {number} byteCount Negative for a refund, which the next refill limits to the capacity. */
  charge(byteCount) {
    this.#levelBits -= 8 * byteCount;
  }

  /** @param {number} until */
  #refill(until) {
    const elapsedMs = Math.max(until - this.#updatedAt, 0);
    const overheadBits = this.#overhead.kbps * Math.min(Math.max(this.#overhead.until - this.#updatedAt, 0), elapsedMs);
    this.#levelBits = Math.min(this.#levelBits + elapsedMs * this.#refillKbps + overheadBits, this.#capacityBits);
    this.#updatedAt += elapsedMs;
  }
}
