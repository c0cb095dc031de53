#!/usr/bin/env python3
"""Searches all schedules of two small models of the rules in journal/generations.md.

Each rule is also searched without one of its guards, which must reach the bad state.
"""


def count_states(initial, list_successors, is_bad):
    """Returns the number of reachable states, and whether one of them is bad."""
    seen, pending = {initial}, [initial]
    while pending:
        for state in set(list_successors(pending.pop())) - seen:
            seen.add(state)
            pending.append(state)
    return len(seen), any(map(is_bad, seen))


def replace_item(values, index, value):
    return values[:index] + (value,) + values[index + 1:]


def search_cold_start(count, omitted):
    """The ledger's voters change, while the former ones restart on old disks and hear any subset of count controllers."""
    empty, old, new = range(3)

    def list_successors(state):
        disks, has_changed, _ = state
        for index in range(count):
            yield (replace_item(disks, index, new), *state[1:])
            # Any number of disks may be lost, except the last copy of the change.
            if disks[index] != new or disks.count(new) > 1:
                yield (replace_item(disks, index, empty), *state[1:])
        if 2 * disks.count(new) > count or omitted == "majority before the change":
            yield disks, True, state[2]
        for mask in range(1 << count):
            answers = [disk for index, disk in enumerate(disks) if mask >> index & 1]
            witness_count = len(answers) if omitted == "abstention of empty disks" else answers.count(old)
            has_quorum = 2 * witness_count > count or len(answers) == count or omitted == "wait without a timeout"
            if has_changed and has_quorum and new not in answers:
                yield disks, True, True

    return count_states(((old,) * count, False, False), list_successors, lambda state: state[2])


def search_restore(omitted):
    """Ledgers and controllers are restored while the old ones run. A named edge, a diskless member and two pop-agents reach either side."""
    lease_ticks, credit_ticks = 2, 3
    wait_ticks = credit_ticks + (0 if omitted == "lease in the wait" else lease_ticks)

    def list_successors(state):
        # Credit and leases count down. A generation is 0 before the restore, and 1 after it.
        agents, edge, member, lease, edge_credit, member_credit, waited, is_resumed = state
        for index in range(2):
            yield (replace_item(agents, index, 1), *state[1:])
            if agents[index] == member:
                yield (*state[:3], lease_ticks, *state[4:])
        # The edge's receipt accounts for its credit when it changes the generation.
        yield (agents, 1, member, lease, 0, *state[5:])
        yield (agents, edge, 1, *state[3:])
        yield (agents, edge, 0, 0, edge_credit, 0, *state[6:])
        if edge == 0 or omitted == "generation in the header":
            yield (*state[:4], credit_ticks, *state[5:])
        if member == 0 and (lease > 0 or omitted == "member's witness"):
            yield (*state[:5], credit_ticks, *state[6:])
        has_witnesses = any(agents) if omitted == "all witnesses at the resume" else all(agents)
        yield (*state[:3], *(max(0, ticks - 1) for ticks in state[3:6]), min(wait_ticks, waited + has_witnesses), is_resumed)
        if edge == 1 and waited == wait_ticks:
            yield (*state[:7], True)

    return count_states(((0, 0), 0, 0, 0, 0, 0, 0, False), list_successors, lambda state: state[7] and state[4] + state[5] > 0)


def main():
    results = [(f"cold start, {count} controllers", omitted, search_cold_start(count, omitted)) for count in (3, 4, 5)
               for omitted in (None, "wait without a timeout", "majority before the change", "abstention of empty disks")]
    results += [("restore", omitted, search_restore(omitted))
                for omitted in (None, "generation in the header", "member's witness", "all witnesses at the resume", "lease in the wait")]
    for name, omitted, (state_count, is_broken) in results:
        print(f"{name}, without {omitted or 'nothing'}: {state_count} states, {'broken' if is_broken else 'safe'}")
    return any(is_broken != bool(omitted) for _, omitted, (_, is_broken) in results)


if __name__ == "__main__":
    raise SystemExit(main())
