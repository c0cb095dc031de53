# The edges counted viewers at the rung of a group that their tokens lacked

**Found by** a model-run test of the clients.

**Symptom.** 30 players joined in shadow mode. After `steer mode active` and a limit of 400 kbit/s they played 1,600, and the status showed 400. The planner and the budget got the same figure.

**Cause.** The CDN reads the group from the token, which is fixed at the join. The edge derived it from the present settings instead. The two also differed after a change of a canary's share or of `shared_playlists`,
for a module's session that was cast, and for anonymous sessions. In the other direction, a member counted as unlimited once it was unsteered.

**Fix.** A bit of the signed state says whether the token has a group. The reported bitrate, the budget, the planner's classes and the preview of a limit follow that bit.

**Tests.** `TestReportsHaveAGroupOnlyIfTheTokenNamesOne` and `TestViewerCountsAtItsGroupsRungOnlyIfItsTokenHasAGroup`.

**A bug of the first fix.** The bit marked members, so every member's older token counted at the top of its manifest. After an upgrade 100 members fell from 2,230 to 365 kbit/s, and every join was refused.
The bit now marks the lack of a group, so older tokens keep their meaning: `TestStateWithoutFlagsKeepsItsGroup`.

**Cost.** Older edges refuse a new token without a group, so an upgrade must stop all edges first, as it already had to.
