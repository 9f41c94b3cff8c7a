package compat

import "testing"

func TestAClientIsKnownByItsAddressAndItsID(t *testing.T) {
	one := ClientOf("10.0.0.1", "checkout")
	if one == ClientOf("10.0.0.2", "checkout") || one == ClientOf("10.0.0.1", "ledger") || one.Zone != "" {
		t.Errorf("%+v stands for others too", one)
	}
	if zone := ClientOf("10.0.0.1", "checkout,zone=b,v2").Zone; zone != "b" {
		t.Errorf("its zone is %q", zone)
	}
}
