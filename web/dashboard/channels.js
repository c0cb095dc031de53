import {describeAudience, formatViewerCount} from './coverage.js';
import {renderPanel, renderTable} from './dom.js';
import {formatBitrate, formatDollars, formatPercent} from './format.js';

/** @import {Cluster} from './types.js' */

const MAX_ROW_COUNT = 10;

/** @param {Cluster} cluster */
export function renderChannels({channels, audience}) {
  const rows = channels.filter((channel) => (channel.viewer_count ?? 0) > 0).slice(0, MAX_ROW_COUNT).map((channel) => [
    channel.name, formatViewerCount(channel), formatPercent(channel.stall_ratio, 1), formatBitrate(channel.mean_bitrate_kbps),
    formatDollars(channel.dollars_per_hour),
  ]);
  return channels.length > 1 && renderPanel('channels', 'Channels, by stalls, then viewers',
    renderTable(['Channel', 'Viewers', 'Stalled', 'Bitrate', 'Per hour'], rows, describeAudience(audience.coverage, 'There are no viewers.')));
}
