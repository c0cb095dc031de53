export interface Options {
  /** The ceiling from the session API. It applies until the first steering reply, for at most 5 s. */
  ceilingKbps?: number;
  /** Called after each steering reply and each step of the ceiling. */
  onChange?: (status: Status) => void;
  /** Called if the player downloads a session's media without the module. By default, the error is thrown as an uncaught one. */
  onError?: (error: Error) => void;
  /** False keeps the playback rate at 1 on a low buffer. */
  slowPlayback?: boolean;
}

export interface Status {
  /** The pathway to which requests go. */
  pathway: string;
  ceilingKbps: number;
}

/** What a session needs of a player. A bitrate is a variant's BANDWIDTH, with audio, in kbit/s. */
export interface Adapter {
  /** Returns the bitrates among which the player adapts: none before the manifest is parsed, or in manual mode. */
  listBitrates(): number[];
  /** Limits the next video requests to limitKbps, or to the lowest variant if all exceed it. */
  applyLimit(limitKbps: number): void;
}

/** A request of a player, and the means to carry it out with the player's own loader. */
export interface PlayerRequest {
  url: string;
  /**
   * 'init' is media with no rendition to choose: also a segment that a manifest parser or an interstitial's player reads.
   * 'other' is anything that playback can do without, or that is not media: subtitles, keys, thumbnails.
   */
  type: 'manifest' | 'init' | 'video' | 'audio' | 'other';
  /** The variant's bitrate for a video segment, or else 0. */
  bitrateKbps: number;
  /** The play time of a segment, or else 0. */
  durationMs: number;
  /** The segment is still being encoded, so it arrives no faster than it plays. */
  isEncoderPaced: boolean;
  /** The request is for a part of a low-latency HLS segment. */
  isPart?: boolean;
  /** For a part of EXT-X-PRELOAD-HINT, the time until which the server may hold the request, because the part does not exist yet. */
  availableAt?: number;
  /** Its type is 'other', because playback can do without it, but it is charged as a manifest. */
  isSubtitlePlaylist?: boolean;
  /** Starts an attempt. The adapter reports its end with Session.completeAttempt or Session.failAttempt. */
  send(url: string, commonWaitMs: number): Transfer;
  /** Ends the request as aborted, so that the player makes it again. */
  abandon(): void;
  /** Ends the request with status 403. */
  refuse(): void;
}

/** One HTTP request in flight. */
export interface Transfer {
  /** Bytes, which the loader updates. total is 0 if unknown. */
  progress: {loaded: number; total: number};
  /** The player has received part of the body, so the request cannot start again. */
  hasDeliveredData: boolean;
  /** Stops the transfer without telling the player. */
  cancel(): void;
}

export interface GrantStep {
  kbps: number;
  bucket_kbps: number;
  until_ms: number;
}

/** A steering reply or a pushed directive. api/openapi.yaml specifies the members. */
export interface Directive {
  'TTL': number;
  'RELOAD-URI': string;
  'PATHWAY-PRIORITY': string[];
  'X-GRANT'?: GrantStep[];
  'X-CEILING-KBPS'?: number;
  'X-BUCKET-MS': number;
  'X-OVERHEAD'?: {kbps: number; until_ms: number};
  'X-ADMITTED'?: boolean;
  'X-AWAITS-SEAT'?: boolean;
  'X-FALLBACKS'?: string[];
  'X-PREVIOUS'?: string;
  'X-MODE'?: 'undirected' | 'shadow';
  'X-SIGNATURES'?: string;
  'X-SEQUENCE': number;
  'X-REPORT': number;
  'X-DEADLINE-MS'?: number;
  'X-MAY-DEFER'?: boolean;
}

/** What an EdgeConnection needs of its session. */
export interface Reporter {
  /** Returns the next report. pathway is '' if there is none. */
  takeReport(): {pathway: string; cmcd: string};
  /** Reports whether directive would make the player a new arrival at a PoP. */
  isArrival(directive: Directive): boolean;
  /** sentAt is the time from which the directive's times count. */
  acceptDirective(directive: Directive, sentAt: number): void;
  /** The edge no longer accepts the session's credential. */
  handleRefusal(): void;
}
