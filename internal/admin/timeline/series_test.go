package timeline

import "testing"

func TestGroupWithoutBitratesDoesNotLowerTheMeanOfASum(t *testing.T) {
	reported, unreported := Figures{Viewers: 10, BitrateSumKbps: 30_000, DollarsPerHour: 1}, Figures{Viewers: 40, StalledViewers: 10}
	expected := Figures{Viewers: 50, StalledViewers: 10, BitrateSumKbps: 120_000, DollarsPerHour: 4}
	for _, groups := range [][]Figures{{reported, unreported}, {unreported, {}, reported}} {
		var sum Figures
		for _, group := range groups {
			sum.add(group)
		}
		if sum != expected {
			t.Errorf("the sum of %+v is %+v, expected %+v", groups, sum, expected)
		}
	}
}
