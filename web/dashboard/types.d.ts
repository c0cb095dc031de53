// The parts of api/admin.openapi.yaml that the dashboard reads, and then its own types.

export interface Coverage {
  state: 'live' | 'partial' | 'stale' | 'unknown';
  as_of?: string;
  reporting_count: number;
  source_count: number;
}

export interface Audience {
  coverage: Coverage;
  viewer_count?: number;
  missing_count?: number;
  passive_count?: number;
  stalled_count?: number;
  bitrate_viewer_count?: number;
  stall_ratio?: number;
  mean_bitrate_kbps?: number;
  premium_share?: number;
  dollars_per_hour?: number;
}

export interface Group extends Audience {
  name: string;
}

export interface Pop extends Group {
  provider: string;
  region: string;
  is_premium: boolean;
  is_drained: boolean;
  health: 'healthy' | 'degraded' | 'silent' | 'unknown';
  reported_at?: string;
  capacity_kbps?: number;
  estimated_capacity_kbps?: number;
  load_kbps?: number;
  headroom?: number;
  level_kbps?: number;
  departures_per_second?: number;
  arrivals_per_second?: number;
}

export interface Budget {
  coverage: Coverage;
  window_start: string;
  window_end: string;
  cap_dollars: number;
  target_dollars: number;
  next_cap_dollars: number;
  is_cap_pending: boolean;
  spent_dollars?: number;
  estimated_dollars?: number;
  committed_dollars?: number;
  forecast_dollars?: number;
  enforced_viewer_count?: number;
  manifest_viewer_count?: number;
  leader: string;
}

export interface Outcome {
  mean_viewer_count?: number;
  viewer_hours: number;
  bitrate_viewer_hours?: number;
  stall_ratio: number;
  mean_bitrate_kbps?: number;
  dollars_per_viewer_hour?: number;
}

export interface ClusterNode {
  name: string;
  role: string;
  is_silent: boolean;
  unready_reason?: string;
  led_group_count: number;
}

export interface Shard {
  coverage: Coverage;
  id: number;
  region: string;
  leader: string;
  epoch?: number;
  replicas: string[];
  current_replicas: string[];
  halt_reason?: string;
}

export interface Comparison {
  mode: string;
  canary_share: number;
  since: string;
  until: string;
  steered: Outcome;
  unsteered: Outcome;
  figures?: Figure[];
}

export interface Interval {
  value: number;
  low: number;
  high: number;
}

export interface Estimate {
  session_count: number;
  coverage: number;
  interval?: Interval;
}

export interface Figure {
  name: 'stall_ratio' | 'mean_bitrate_kbps' | 'dollars_per_viewer_hour';
  steered: Estimate;
  unsteered: Estimate;
  difference?: Interval;
  conclusion: 'lower' | 'higher' | 'none';
  reason?: string;
}

export interface Member {
  name: string;
  region?: string;
  since: string;
  resolved_at?: string;
}

export interface Finding {
  kind: string;
  severity: string;
  subject: string;
  text: string;
  since: string;
  resolved_at?: string;
  unconfirmed_since?: string;
  members?: Member[];
}

export interface Effects {
  is_partial: boolean;
  moved_count: number;
  refused_count: number;
  stalled_seconds: number;
  bitrate?: {variation_kbps: number; viewer_count: number; baseline_seconds: number};
  bitrate_lost_kbps?: number;
  extra_dollars?: number;
}

export interface Incident {
  category: string;
  severity: string;
  summary: string;
  started_at: string;
  ended_at?: string;
  unconfirmed_since?: string;
  impact?: {affected_count?: number; is_lower_bound?: boolean; missing_count?: number; effects?: Effects};
  late_viewer_count?: number;
  entries: (Member & {kind: string})[];
}

export interface LateAudience {
  provider: string;
  as_of: string;
  span_seconds: number;
  is_partial: boolean;
  viewer_count: number;
  sample_count: number;
  delivered_kbps?: number;
  error_share: number;
  stall_share?: number;
}

export interface Cluster {
  time: string;
  source: string;
  may_be_superseded?: boolean;
  settings_version: number;
  mode: string;
  canary_share: number;
  freeze: {is_frozen: boolean};
  findings: Finding[];
  audience: Audience;
  is_partial: boolean;
  waiting_count?: number;
  late_audiences?: LateAudience[];
  budget: Budget;
  comparison?: Comparison;
  earlier_comparisons?: Comparison[];
  isps: string[];
  channels: Group[];
  regions: Group[];
  pops: Pop[];
  worst_cohorts: Group[];
  moves: {from: string; to: string; per_second: number}[];
  moves_per_second?: number;
  overrides: {id: number; description: string; author: string; reason: string; expires_at: string}[];
  nodes: ClusterNode[];
  shards: Shard[];
}

export interface Sample {
  time_ms: number;
  is_partial?: boolean;
  viewer_count?: number;
  stall_ratio?: number;
  mean_bitrate_kbps?: number;
  moves_per_second?: number;
  spent_dollars?: number;
}

export interface GroupMoment {
  name: string;
  /** Only a group of the present has a coverage. */
  coverage?: Coverage;
  viewer_count?: number;
  stall_ratio?: number;
}

export interface PopMoment extends GroupMoment {
  health: Pop['health'];
  is_drained: boolean;
  load_ratio?: number;
}

export interface Moment {
  is_partial: boolean;
  cap_dollars: number;
  is_frozen: boolean;
  overrides: string[];
  regions: GroupMoment[];
  pops: PopMoment[];
}

export interface Breakdown {
  total: Audience;
  pops: Group[];
  cohorts: Group[];
  silent_edges: string[];
}

export interface Decision {
  epoch: number;
  sequence: number;
  issued_at?: string;
  is_hold: boolean;
  telemetry_age_ms: number;
  paths: {pop: string; share: number; departure_rate: number; effective_ceiling_kbps: number}[];
  reasons: string[];
}

export interface Explanation {
  shard: number;
  renewed_at: string;
  decisions: Decision[];
  shared_ceilings?: {pop: string, channel: string, rungs_kbps: number[], effective_at?: string}[];
}

export type SampleField = Exclude<keyof Sample, 'time_ms' | 'is_partial'>;

export type DetailKind = 'pop' | 'cohort' | 'provider' | 'region' | 'isp';

export interface Detail {
  kind: DetailKind;
  name: string;
}

/** What the page shows. atMs is the selected moment, and is absent in the live view. */
export interface Route {
  detail?: Detail;
  atMs?: number;
  spanMinutes: number;
}

/** The range of a chart, with the selected moment and the incidents to mark. */
export interface Period {
  startMs: number;
  endMs: number;
  atMs?: number;
  incidents: Incident[];
}
