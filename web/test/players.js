// Starts the players that the test lists, and posts what their video elements do.

import {startPlayer} from '../demo/players.js';

const SAMPLE_INTERVAL_MS = 200;

/** @param {{kind: string, region: string, withoutModule: boolean, restarts: boolean}} specification */
function runPlayer(specification) {
  const video = document.body.appendChild(Object.assign(document.createElement('video'), {muted: true, autoplay: true, width: 64}));
  const status = {token: '', playedMs: 0, stalledMs: 0, directedAtMs: 0, fatalErrors: /** @type {string[]} */ ([])};
  let pathway = '';
  let isRestarting = false;
  const start = async () => {
    const {playback, destroy} = await startPlayer(video, {
      ...specification,
      onChange(updated) {
        if (updated.pathway !== pathway) {
          [pathway, status.directedAtMs] = [updated.pathway, Date.now()];
        }
      },
      async onFatalError(description) {
        status.fatalErrors.push(description);
        if (specification.restarts && !isRestarting) {
          isRestarting = true;
          await destroy();
          await start();
        }
      },
    });
    [status.token, isRestarting] = [playback.token, false];
  };
  start().catch((error) => status.fatalErrors.push(String(error)));

  let [previousTime, sampledAt] = [0, performance.now()];
  return () => {
    const elapsedMs = Math.round(performance.now() - sampledAt);
    if (video.played.length > 0 && video.currentTime > previousTime) {
      status.playedMs += elapsedMs;
    } else if (status.playedMs > 0) {
      status.stalledMs += elapsedMs;
    }
    [previousTime, sampledAt] = [video.currentTime, performance.now()];
    return status;
  };
}

/** @type {ReturnType<typeof runPlayer>[]} */
const samplers = (await (await fetch('/test/specifications')).json()).map(runPlayer);
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, SAMPLE_INTERVAL_MS));
  await fetch('/test/statuses', {method: 'POST', body: JSON.stringify(samplers.map((sample) => sample()))});
}
