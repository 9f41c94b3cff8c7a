package catalog

import (
	"fmt"

	"driftlog/internal/format"
)

// Protection is the setting that guards a topic against mistakes: see [Settings.Protected].
const Protection = "deletion.protection"

// admitProtection judges a change of a topic's settings.
func (s *Snapshot) admitProtection(old, changed Settings) error {
	switch {
	case !changed.Protected:
		return nil
	case !old.Protected:
		// A node of an earlier build would delete the topic all the same.
		if err := s.plannedVersion().Allows(format.Undelete); err != nil {
			return fmt.Errorf("%s: %w", Protection, err)
		}
	case changed.keepsLessThan(old):
		return fmt.Errorf("%w, and these settings would keep fewer of its events", ErrProtected)
	}
	return nil
}

func (s Settings) keepsLessThan(old Settings) bool {
	s.Importing, old.Importing = false, false // which only puts their effect off
	now, was := s.Retention(), old.Retention()
	lower := func(now, was int64) bool { return now != Unlimited && (was == Unlimited || now < was) }
	cleansSooner := !was.Cleaning.On || now.Cleaning.MinLagMillis < was.Cleaning.MinLagMillis || now.Cleaning.TombstoneMillis < was.Cleaning.TombstoneMillis
	return lower(now.Millis, was.Millis) || lower(now.Bytes, was.Bytes) || now.Cleaning.On && cleansSooner
}
