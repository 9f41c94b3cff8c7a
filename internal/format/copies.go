package format

import (
	"fmt"
	"strings"
)

// Nothing follows the last of the catalog's slots, or of the claims on producer ids, to show that it was there.
// So each is stored again under another prefix, with the same bytes. Those that earlier builds wrote have no copy.
const (
	CatalogCopiesPrefix = "catalog-copies/"
	IDBlockCopiesPrefix = "id-copies/"
)

func CatalogCopyKey(slot int64) string {
	return CatalogCopiesPrefix + strings.TrimPrefix(CatalogKey(slot), CatalogPrefix)
}

func IDBlockCopyKey(block int64) string {
	return IDBlockCopiesPrefix + strings.TrimPrefix(IDBlockKey(block), IDBlocksPrefix)
}

// OriginalOf returns the key of what a copy is a copy of, and any other key as it is.
func OriginalOf(key string) string {
	if number, isCopy := strings.CutPrefix(key, CatalogCopiesPrefix); isCopy {
		return CatalogPrefix + number
	}
	if number, isCopy := strings.CutPrefix(key, IDBlockCopiesPrefix); isCopy {
		return IDBlocksPrefix + number
	}
	return key
}

// ParseCatalogKey is the inverse of CatalogKey.
func ParseCatalogKey(key string) (slot int64, err error) {
	if _, err := fmt.Sscanf(key, CatalogPrefix+"%d", &slot); err != nil || slot < 0 || key != CatalogKey(slot) {
		return 0, strayKey(key)
	}
	return slot, nil
}

// CatalogSlotDecoder is [DecodeCatalogSlot] for an object that has to be one particular slot.
func CatalogSlotDecoder(number int64) func(object []byte) (*CatalogSlot, error) {
	return func(object []byte) (*CatalogSlot, error) {
		slot, err := DecodeCatalogSlot(object)
		if err == nil && slot.Slot != number {
			return nil, Damaged("holds slot %d", slot.Slot)
		}
		return slot, err
	}
}
